# The write side, stage by stage

## Problem

The headline took 4.0 to 4.5 CPU seconds per million readings, about as much as 54a231f. The goal is 2.8, which is 0.76 of 54a231f on the machine where it was set.

This is one profile of `--devices 6000 --rate 900000 --tablets 18 --server-flags=--log-bytes=160MiB` on five cores, at 4.5 s per million. The lower rate overstates what is paid
for each message. The floors are estimates.

| stage | ns a reading | floor | what stands between |
| --- | --- | --- | --- |
| scans, on the table servers | 900 | | not the subject here |
| decoding, routing and checking a write | 170 | 40 | cache misses, and a wrongly guessed branch at each step of the search for a tablet |
| appending to the memtable | 165 | 30 | new memory is cleared, and often faulted in |
| sorting its entries | 105 | 30 | two levels of merges, which only scans need |
| packing | 265 | 100 | cells are fetched from all over the arena, and then handled one at a time, twice |
| flushing | 195 | 20 | blocks are decoded to be checked, and small ones are encoded again |
| sending the log three times | 120 | 30 | a system call for each group and copy |
| the table servers' scheduler | 335 | 0 | see [107](107-fewer-threads-woken.md) |
| storage nodes: writing and syncing the log | 460 | 100 | a sync of a growing file writes the data, then the inode, then flushes the device |
| storage nodes: all else | 710 | | mostly sockets and wake-ups, for appends and for the pings of scans |

The checksum of a log record is 3 ns a reading, and those of its frames under 30.

## Options

**Kept.** Each pair of figures is from the old and the new version on one shared machine.

| | measured by | before | after |
| --- | --- | --- | --- |
| The SSTable writer looks only at each cell's key and size, and takes its statistics a span at a time | `BenchmarkWrite/fleet`, ns a row, two runs | 134, 155 | 109, 125 |
| With that, cells are prefetched 16 ahead of the copy, in place of a pass that read them first | `BenchmarkPack/readings`, ns to pack a row, best of 7 | 218 | 163 to 177 |
| A merge of entries with long keys prefetches their rows | `BenchmarkPack/messy`, ns to append and sort a row, best of 7 | 1,388 | 1,185 |
| A tail of wide rows grows to 8,192 cells, not 2,048 | the same, on a busier machine | 1,668 | 1,458 |
| A write finds all its tablets and prefetches them, and only then checks its cells | `--writes-only --many-tablets --devices 67000 --rate 300000`, side by side, s per million | 4.97 | 4.71 |
| [Chunks and entries are used again](427-memory-outside-the-heap.md) | bytes allocated for a reading | 908 | 615 |

The search for a tablet also lost its branches. That was not timed apart.

**Tried for messy rows, and not kept.** These were patches of a line or two, run side by side with `--messy --devices 700 --tablets 6 --rate 40000` on crowded cores. As it is, that took 17.8 s per million.
Merging packed runs 25 times sooner gave 17.3, and packing with the fast encoding 17.6. Neither is beyond the noise.

**Not built.**

- *Log segments that are filled with zeros first,* so that a sync writes no inode. That is a third of a sync's CPU, but it writes the log to the disk twice.
  Using old segments again would not, but a storage node's inventory goes by each file's length.
- *Gathering records for longer.* Twice the wait would save about 3% by our reckoning, and add 5 ms to every batch.
- *The client's decoded block as the memtable's memory,* with no copy. One block then belongs to hundreds of tablets, and is freed only by the last of their flushes.
- *Vector assembly for the encoder.* Its largest loop is 1.4% of a table server.

## Choice

The first list. In turn with 54a231f on a quiet machine, the headline took 3.8, 3.2 and 3.6 s per million, against 3.8, 3.9 and 3.6 ([bench/](781-record-of-runs-up-to-82e4e8d6.md#the-headline)). That version also had
the first of that day's changes to scans. The ratio of the medians is 0.94, and the ranges overlap. **The goal is missed.**

Messy rows still take 13% more CPU than in 54a231f. Scans are half of a table server's work there. Late rows lie in the blocks of newer runs, so the server decodes those blocks and encodes the answer again.

The five stages that handle rows on the write side came to 900 ns, and their floors to 220. The rest of the write side is the kernel and Go's scheduler, paid for each message and each sync.
So 2.8 needs fewer messages, which means a longer wait for each batch, or cheaper scans.

## Wrong guesses

That the runtime's monitor thread was back, since it had 12% of a storage node's profile. The host was taking cores from the machine then. When it was not, the kernel's own count gave that thread 1%.

That checksums were worth a look. They are 6% of a table server, but most of that is for scans.
