# B1311: tablets that were written alike were all flushed at once

## How it showed

In a run of the main job on 600 servers with `--log-bytes 32MiB`. Three minutes in, the logs reached two thirds of that. Each server then flushed all its 2,000 tablets within seconds, and its memtables went from 87 MB to nothing.
The servers were as alike as their tablets. The workers went from 115 busy cores to 237, and the cluster from 2 million readings a second to about 0.2 for some seconds.

With the default sizes, the main job's memtables fill before its log does, and that flushes a little at a time. The bug needs a log that fills first: a low `--log-bytes`, or cells that compress badly.

## Cause

Such flushes were meant to be spread over the last third of the log. The next begins the earlier, the larger the old tablets' share of the cells is. But that share was of the cells that were still in memory.
Tablets that have just been flushed have none, so those that were left had all, and each flush made the next due at once. The rule had no test.

## Fix

The share is of all the log's cells: a tablet's latest flush counts while the log has any of it. Four flushes of 512 tablets now come at 67, 75, 83 and 92% of the limit, and keep their distance in later rounds.

## Test

`clustertest.TestBugTabletsThatAreWrittenAlikeAreNotFlushedAllAtOnce`, on the fake clock.

## Cost

The log is nearer to `--log-bytes` for longer, and so a recovery may have more to replay, within that limit.
