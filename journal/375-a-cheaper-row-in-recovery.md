# A cheaper row in recovery

## Problem

`tern bench recovery` (2,000 tablets, 208 million rows, nodes on 12 cores) took 20 to 23 s, and should take 15. The survivors
spent about 1.1 CPU-µs on a row, so the limit is CPU. With the new sorter alone, the profile was still flat ([090](090-recovery-is-a-merge-sort.md)): encoding blocks 27%,
decoding 14%, gathering sorted cells 14%, sorting 9%.

Every figure here is from a machine with a load average of 100 to 500, where one benchmark varied by half from run to run. So two versions
of `BenchmarkRecovery` were always run at once on one core, and timed by CPU. Compare only within a table.

## Options

**Kept.** Nanoseconds a row to split the log and to merge the runs, and the bytes of a row in a run:

| rows | before (f048c72) | after (b79a1e6) |
| --- | --- | --- |
| readings | 402 + 269, 20.1 B | 247 + 183, 20.7 B |
| messy, five cells | 3,050 + 2,095, 57.1 B | 2,169 + 1,958, 55.9 B |
| 1,000-byte values | 2,080 + 914, 1,010 B | 1,472 + 840, 1,010 B |

- **A sorter instead of a memtable** (`lsm/cellsort`). Nobody reads during a replay, so cells are appended by column, only their numbers are sorted,
  and the memory serves the next segment. A row whose cells came in order is not sorted again.
- **Fewer passes in `block`.** The encoder keeps the differences that it measures, finds jumps without a branch, and packs narrow residuals four to a
  word. The decoder reads the jumps once. One device's block takes 32 ns a row to encode, not 47, and 14 to decode, not 18. Ten devices' take 49 and 23, not 69 and 24.
  For the four shapes of `blocktest` the bytes are the same as before. The old and the new decoder agreed on 300,000 blocks, nearly all with one byte changed.
- **Reading ahead before a gather.** Sorted cells lie all over 64 MiB. A loop that only loads a byte at each end of each item keeps many cache misses
  in flight: in a test of that loop alone, 37 ns a row, against 74 for copying the end words first and 143 for a plain copy (32, 46 and 76 with huge pages).
- **Small things,** each 1 to 2% of the profile: the log is read in messages of 1 MiB, which `rpc` has pooled buffers for; a piece is marshalled into one
  buffer; a merge first tries to put a layer behind all the others.

**Not kept.**

| | gain | why not |
| --- | --- | --- |
| Runs without differences or jumps (commit f0f54a6) | 386 to 355 ns | A row takes 29.5 bytes, not 20.7. That is 43% more network, and the memory for runs fills sooner, so tablets get more files. |
| Sorting 192 MiB at a time, not 64 | 540 to 516 ns | At 6 GB of log a survivor's peak was 4.1 GiB, not 1.9, and the one run was far slower. |
| Profile-guided compilation | none: 431 to 449 ns | |
| Sending a piece's blocks as parts, with no copy | not timed | TLS would make a record and a system call of each part. |

We did not build sorting at the tablet's new server (option 2 of 090) or vector assembly for `block`.

## Choice

All of the first list. One run at full size each, with the data in memory and other work on the same cores. The last two had
`GODEBUG=asyncpreemptoff=1`, for the sake of their profiles:

| | survivors' CPU | a survivor's peak memory | files in a read |
| --- | --- | --- | --- |
| with the sorter alone | 192 s | 3.7 GiB | 5 |
| and `block`, and reading ahead | 165 s | 3.8 GiB | 5 |
| with everything | 157 s | 3.4 GiB | 5 |

At 6 GB, 54a231f took 69 CPU-seconds and a version between the last two 49, with the same peak of 1.8 to 1.9 GiB.

The storage nodes take about 25 s more, mostly in the kernel. So 12 cores need 15 s if they are as slow as in these runs. The runs took 22 to 30 s, because
they had only 6 to 9 of the cores, and do not show whether the goal is met. Work starts within half a second of the kill, and tails off for about one second.
At about 16 bytes a row, three copies of the new files are 10 GB, so a disk that holds all three would have to write 650 MB/s.

On a machine that ran nothing else, in turn with 54a231f, it then took 20.5, 15.5 and 15.7 s against 22.6 and 24.1. So the goal of 15 s is missed narrowly, and once widely.
[bench/](781-record-of-runs-up-to-82e4e8d6.md#a-full-server) has those runs.

In a profile at 10 GB, much of what is left is waiting for memory: copies 13%, the gather 11%, clearing new memory 6%. Encoding is still 23%.

## Wrong guesses

The profile gave 30% to `runtime.asyncPreempt`, which looked like work to save. With `GODEBUG=asyncpreemptoff=1` those samples fall on the loops that were
interrupted, and the one-core benchmark is no faster (339 ns to split, against 333). We take it for the way that a crowded machine shows in a profile.

The first sorter copied a row's key for each of its cells, and counted an index entry for each. Messy rows then made shorter runs than in a memtable, 61 bytes
a row against 57, and their merge was 11% slower. Cells of a row now share one key.
