# A recovery and the disk's queue

## Problem

Beside the recovery of 20 GB, other tablets' batches had a p99 of 750 to 1,450 ms, and their scans of 24. Cores, locks and memory would have held both up. Only a batch waits for a sync.

[023](023-keeping-syncs-short.md) let each sorted file have 2 MiB in the device's queue, and timed that with one file. Four workers write 32 files at once. With three copies on one disk, that is 192 MiB in front of every sync.

## Options

A small program wrote 96 files of 12 MiB at once, beside a log that it synced. Two runs each, on a disk that others were using:

| MiB in the device's queue | MB/s | the log's sync, ms: median | worst |
| --- | --- | --- | --- |
| two for each file, as before | 651, 479 | 126, 621 | 668, 1,126 |
| 12 in all | 558, 986 | 83, 19 | 164, 142 |
| 6 | 620, 2,159 | 11, 5 | 235, 13 |
| 3 | 797, 443 | 6, 26 | 41, 68 |

Fewer files for each worker were not tried. That would idle cores, and a storage node would still get the files of any number of workers.

## Choice

A storage node gives the device two pieces of 1 MiB at a time, whichever files they are of. A lone file has both, as before. Linux reports a failed write-back once, so a file is kept only after all of its own have succeeded.

Old and new in turn, with three nodes on one disk:

| | old | new |
| --- | --- | --- |
| `BenchmarkLog/append-beside-a-recovery`, on a shared machine: p99, ms | 277, 291, 310 | 75, 65, 161 |
| `BenchmarkLog/append-beside-files`, with one file | 35, 22, 35 | 28, 27, 37 |
| `tern bench recovery --log-bytes 4GB`, on a quiet machine: all serving, s | 6.2, 4.9, 4.3 | 4.5, 4.8, 4.5 |
| its batches' p99, ms | 46, 43, 31 | 29, 38, 48 |
| its worst batch | 65, 60, 54 | 39, 49, 48 |
| its scans' p99 | 25, 15, 11 | 11, 11, 11 |

**The run of 20 GB was not repeated,** and that of 4 GB does not show the long waits even without the change. So this is a cause of them, and is not shown to be the only one.

## Cost

A node takes at most 2 MiB in each round trip to its device: 200 MB/s if that is 10 ms. Two pieces that hang hold up all its sorted files of over 1 MiB. The last part of each file, under 1 MiB, is not counted.

## Wrong guess

That 4 GB would stand for 20.
