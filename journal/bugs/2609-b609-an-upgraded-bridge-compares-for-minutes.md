# B609: an upgraded Kafka bridge compares for minutes

## How it showed

In an independent test of the bridges' fixes, an upgraded bridge wrote nothing for 124 s. 0.1.0 had written the same 220,000 messages in 1.2 s.

## Cause

The fix of B582 compared a whole partition with the table, row by row, while all the member's partitions waited.

## Fix

A partition is compared in full only if it has at most 1,000 messages before the offset. Otherwise the bridge exits at once and names `--trust-offsets`. In the same test it did so after 1 s.

## Test

`ingest.TestBugOnlyStoredCellsProveAnOffset`.

## Cost

B582 is open again for longer partitions.
