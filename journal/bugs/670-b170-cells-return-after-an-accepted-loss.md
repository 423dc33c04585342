# B170: cells that had just expired return for 10 s after an accepted loss

## How it showed

The manual listed all records that are put back as a limit, and [798](../798-the-check-by-a-second-reader.md) narrowed it to those with no later copy on the storage nodes.

## Cause

The storage nodes save the run count every 10 s. After `recover-master --accept-loss` with no machine that stayed up, the count goes on from that copy, and the cells that expired after it are live again.
The leader knows that a copy was taken, so it could tell this from a power cut.

## Fix

None yet. Reads of cells that are due within 10 s of the copy could wait until the count has passed that, as they do without etcd's quorum. That bound holds only while copies were being saved.

It was fixed later: see [800](../800-expiry-waits-for-what-a-silent-server-wrote.md), which also names its test.

## Test

`sim.TestBugCellsReturnAfterAnAcceptedLossThoughTheCopyIsRecent`, an expected failure. It proposes an accepted loss and puts the run count back by 8 s itself, since the simulation restores no copy.

## Cost

A cell is returned for at most as long as the copy was old.
