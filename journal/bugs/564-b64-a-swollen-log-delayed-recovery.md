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

Three writers sent one server rows for 30 s: 135 million empty cells, 11 million with keys of 4,000 bytes, or 0.9 million with 100,000 zeros each. It was then killed, with no flush.
Another table was back after 2.4, 0.7 and 0.3 s, and the written table had all its rows. That was one run each, in one process on three busy cores.
