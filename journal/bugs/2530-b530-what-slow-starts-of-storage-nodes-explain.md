# B530: what slow starts of storage nodes explain

## How it showed

These are K38 and K59, from [the release's long run](../1037-the-check-of-the-release-on-many-machines.md). One storage node never rejoined, one was declared lost while it was starting, `tern check` then found 57 problems, and some reads took 5 s while two nodes were starting.

## Cause

B276 accounts for K38, by reading: no stacks were taken. A node takes its lease only at the end of its start. Starts took up to 10.6 minutes, and a node is declared lost after 5 without a lease.
The one that never rejoined had been starting for 8.5 minutes when the run ended. A lost node's volumes move, which fits the 183 copies that were under way beside those problems.

K59 has no proven cause. Two nodes that are starting hold up no read by themselves. But they leave a file with one copy, so any fault of that one's node is waited out, and the run's faults overlapped.

## Fix

None beyond that of B276. The long run has not been repeated, so both rows stay.

## Test

`sim.TestNoReadWaitsForStorageNodesThatAreStarting` passes without any change.

## Cost

None.
