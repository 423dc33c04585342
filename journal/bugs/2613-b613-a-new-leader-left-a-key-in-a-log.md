# B613: a new leader left the key of a moved cut in a log

## How it showed

An independent test of [B580](2580-b580-a-new-leader-forgets-a-compaction.md)'s fix. The master was killed just after it had moved a cut off a deleted row. The key stayed in a server's log, which may last an hour.

## Cause

To move a cut logs catalog rows that have the key. The logs were expired only by the pass that had moved one, and the new leader found none to move. A pass that timed out skipped that step too.

## Fix

An erasure that a new leader takes up always expires the logs. So does a pass that moves a cut and then times out.

## Test

`sim.TestBugANewLeaderLeavesTheKeyOfAMovedCutInALog`. The pass that times out after a move has no test.
A first version of the test let the old leader end the erasure before it was killed, and failed in a quarter of its runs.

## Cost

A new leader has the servers flush their tablets for each erasure that it finds.
The key may outlast that by the minute for which a server rests between trims.
