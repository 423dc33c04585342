# B64: a small log of rows that compress well took minutes to replay

## How it showed

6 MB of log were written in 41 s, and flushed. After the server's crash, another table with one cell was away for 132 s.

## Cause

A segment was closed, and the log's length was judged, by stored bytes alone. A recovery decodes every record of the segments that are left, flushed or not, and each segment on one core.

## Fix

A record counts as at least a 16th of its cells, with 32 bytes more for each cell. That holds for the size of its segment and for `--log-bytes`.
So a segment has about 512 MiB of cells at the most, and a small tablet that keeps old segments is flushed.

## Test

`clustertest.TestBugSwollenLogDelaysRecovery`, and `TestBugAnIdleTabletKeepsASwollenLog` in the simulation.

## Cost

Writes that compress by more than 16 to 1 roll the log and flush old tablets more often. A log that an earlier version wrote is replayed as slowly as before.

## Second review

The fix was only read, and its tests were run again. Nothing was found.
