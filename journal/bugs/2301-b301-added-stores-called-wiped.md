# B301: A recovery took added storage nodes for wiped

## How it showed

An independent test of the known suspects recovered the masters after a log had moved to nodes that joined after its server. Nothing was served until `tern accept-loss`.

## Cause

A node's first run counted as one that had found its disk empty. A segment that the records lack is judged by whether that came after its writer's start.

## Fix

A first disk is intact from the beginning.

## Test

`wal.TestBugAFirstDiskCountsAsWipedForEarlierWriters` checks the record. Since B203 the first case finds the segment in a saved copy.

## Cost

None.
