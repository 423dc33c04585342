# B292: dropping rows freed nothing on small, full disks

## How it showed

An independent test of storage filled nodes of 256 MiB that had one file of 59 MiB, and dropped two fifths of its rows, as the status advised. Writes were still refused 75 s later.

## Cause

A file is freed only once the rest of it has been rewritten, and nothing kept room for that.

## Fix

A node calls itself full while it still has room for four fifths of its largest file, and half its reserve. No fuller file is rewritten to make room.
Smaller files would waste less, but a compaction writes only one. Disks that are already fuller than that, by 0.1.0 or by another program, still need a table dropped or a node added.

## Test

`sim.TestBugADropOfRowsFreesNothingOnSmallFullDisks`.

## Cost

A small node is full sooner if one file takes over 8% of it.
