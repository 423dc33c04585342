# B131: a tablet that moves while others fill the disks cannot be read

## How it showed

In a part of the promise check with seed 88001, another program took the last byte of every storage node. A scan of a whole table, begun 30 s later, did not end within 15 s. That breaks P50 as the check and the fix of B54 have it.
A move of one tablet had been asked for as the disks filled. The record has no read of that tablet's keys for 44.6 s, until there was room. Reads of other tablets went on, so busy cores were not the cause.

## Cause

An owner stops reads before it offers a tablet, and serves again only once the catalog has taken its own row in place of the receiver's claim. With no room, the catalog can log neither, and either may still land.
Releasing a tablet, and some changes of its families, stop reads across a commit in the same way. Those were not tried.

## Fix

None. Keeping reads open during the offer was tried. The test below then passes, but `sim.TestAnOwnerThatHasOfferedATabletAnswersNothingUntilItKnows` gets a stale row, which is worse.
Refusing moves on full disks was not built. It would leave the case that showed, a move that begins just as they fill.

## Test

`sim.TestBugAMoveStopsReadsWhenOthersFillTheDisks` is an expected failure. It failed in 20 runs of 20. Once there is room, the row is read as it was written.

## Cost

None: the code has not changed.
