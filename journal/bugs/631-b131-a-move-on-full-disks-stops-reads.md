# B131: a tablet that moves while others fill the disks cannot be read

## How it showed

In a part of the promise check with seed 88001, another program took the last byte of every storage node. A scan of a whole table, begun 30 s later, did not end within 15 s. That breaks P50 as the check and the fix of B54 have it.
A move of one tablet had been asked for as the disks filled. The record has no read of that tablet's keys for 44.6 s, until there was room. Reads of other tablets went on, so busy cores were not the cause.

## Cause

An owner stops reads before it offers a tablet, and serves again only once the catalog has taken its own row in place of the receiver's claim. With no room, the catalog can log neither, and either may still land.
Releasing a tablet, and some changes of its families, stop reads across a commit in the same way. Those were not tried.

## Fix

Keeping reads open during the offer was tried first, and gave a stale row in `sim.TestAnOwnerThatHasOfferedATabletAnswersNothingUntilItKnows`.

But the catalog can still be read, and nobody can write the tablet until its row has changed. So once the gate has been shut for a second, the owner takes reads again.
Before it answers one, it reads the row from the catalog. If that has the version that it last committed, the tablet was still as the owner has it at a moment within the read.
Otherwise, or with no answer in 500 ms, the reader is told to try again. A release and a change of families go the same way.

The next owner, or the new rules, may go on from the horizon at which the gate was shut. So a cell that has expired since can be neither returned nor left out, and a read that meets one is told to try again.
**That is what is left** (`sim.TestBugAReadOfACellThatExpiresWhileAMoveWaitsForRoomWaitsToo`, an expected failure).

## Test

`sim.TestBugAMoveStopsReadsWhenOthersFillTheDisks` was an expected failure, and passes with the same steps.
`sim.TestBugAChangeOfRulesStopsReadsWhenOthersFillTheDisks` is new, and also fails if such a cell is left out.
`sim.TestAnOwnerThatIsLongInDoubtAnswersNoStaleRow` is the opposite case, and fails if the owner does not ask the catalog.

## Cost

Such reads wait for up to a second at first, and each then costs a read of the catalog. A move that takes under a second is as before. No format or protocol changes.
