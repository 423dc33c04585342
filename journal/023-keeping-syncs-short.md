# Keeping the log's syncs short beside large files

## Problem
Log appends share a disk with sorted files. We ran 1,000 appends of 32 KiB a second beside 100 MB/s of 64 MB files,
which were also deleted at that rate, with all three copies on one virtual disk (`BenchmarkLog/append-beside-files`). The
disk is ext4 without a journal, mounted with `discard`. Others were using the machine, so we alternated the variants and
give every run of each comparison.

## Options
Writing the files, p99 of an append in ms:

| | runs |
| --- | --- |
| one sync at the end | 91, 90, 91 |
| `sync_file_range` each 1 MiB | 32, 38, 40 |
| each 256 KiB | 49, 36, 50 |

Deleting them, with 1 MiB pacing. The machine's load average was 88 by the end of the fourth round.

| | runs |
| --- | --- |
| unlink | 39, 28, 27, 114 |
| unlink, then truncate 4 MiB at a time with rests | 62, 6.5, 9.8, 146 |
| never delete | 8.8, 6.4, 7.5, 39 |

Preallocating a segment, median µs to append 16 KiB and sync: 243, 209 and 281 with `fallocate`; 273, 259 and 185 without.

## Choice
Pace writes by the MiB, free space in steps, and do not preallocate. The evidence for freeing in steps is two rounds of
four, and should be taken again on a quiet machine. So should preallocation, on a file system with a journal.

## Wrong guesses
- The first benchmark had four callers that each waited for their last append. It said that pacing made p99 *worse*,
  4.2 ms against 1.6 ms, because an 85 ms stall delayed only four samples. Appending on a schedule reversed the verdict.
- We expected writing to be the whole problem. Most of what was left after pacing came from deleting.
