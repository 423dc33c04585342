# Pushback without a saw-tooth

## Problem
A tablet can afford the room that it has left, over the time that the backlog of merges will take. That figure jumps
whenever a merge ends, and what is admitted shows as debt only many flushes later. In simulation (`internal/pushback`'s
tests) a throttle that followed it swung between 2% and 38% of the offered rate, with compaction held to 10%.

## Options
A *tooth* is a fall to half and then a doubling. Teeth in a run of 300 s, and the share accepted, over 20 seeds:

| the rate rises | held to 0.1 | held to 0.4 |
| --- | --- | --- |
| doubling in the time that backlogs have lately taken | 1.90, 0.111 | 4.10, 0.276 |
| 16 times slower while the server is saturated | 0.30, 0.082 | 0.90, 0.292 |
| **64 times slower** | 0.10, 0.071 | 0.15, 0.259 |
| 1,000 times slower | 0.10, 0.066 | 0.05, 0.229 |

*Saturated* means that merging could not rewrite the incoming bytes three times. (The first row also predates the
10 s of 071, and fell half as fast.) Falling late is worse: closing on the target in half of the time that the room would
last gave 2.85 teeth at 0.1, and in a quarter or an eighth 0.10.

## Choice
64. We give up about a third of the throughput under starvation for a steady rate. A flat ban on rising would leave
writers throttled for good wherever three rewrites is too gloomy a guess. All times derive from the measured speed of
merging, so they shrink at once when it recovers. The wall at 17 stops writes, not the last flush, so a tablet there
holds no memory that others need.

`tern bench overload --seed 1`, four runs side by side on 16 cores of a shared machine with a load average near 100:

| keys, pushback | most files in a read | files a point read | scan p99, ms: held, calm | accepted a second | teeth | full rate after |
| --- | --- | --- | --- | --- | --- | --- |
| fleet, on | 16 | 1.00 | 28, 51 | 10,847 | 2 | 6 s |
| random, on | 16 | 1.08 | 28, 49 | 9,966 | 3 | 12 s |
| fleet, off | 197 | 1.00 | 176, 49 | 99,970 | 1 | 1 s |
| random, off | 310 | 1.63 | 342, 51 | 99,970 | 2 | 6 s |

All four clusters stalled at about the same time, some 250 s in, and a write went 1.9 to 2.3 s without an answer in each.
That breaks our limit of a second. We suspect the shared disk, and have not shown it. The deep dips are in that stretch. Two
earlier runs of 150 s had 413 and 440 ms, with one tooth and none. That tooth, a threefold rise for 20 s, we put down to the binding tablet
being moved and losing its throttle, without a log to prove it; such moves now go only to underused servers.

## Wrong guesses
- That the bursts in real runs came from the throttle. A trace showed the binding tablet steady at 115 KB/s while the total
  jumped between 2,000 and 32,000 rows a second. The generator's writers wait for the slowest, and would all send at once when
  it moves. In this scenario they no longer wait. With that, and a throttle's patience drawn at random, roughness on random
  keys fell from 0.22 to 0.09; the two were not measured apart.

## Repeated
`tern bench overload --seed 2`, and with `--keys random`, for the full 300 s on cores of their own:

| keys | most files | files per point read | scan p99: held, calm | accepted of 100,000 | saw teeth | longest without an answer | full rate after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| fleet | 16 | 1.00 | 5.5, 8.9 ms | 10,785 | 0 | 409 ms | 4 s |
| random | 16 | 1.10 | 5.3, 5.1 ms | 11,714 | 0 | 403 ms | 7 s |

## Later details, as of cluster version 7

A tablet's *depth* is the most files that a read of one row may have to touch or, with time windows, a scan of the last day if that is more.
Old windows that such reads pass over do not count, nor do four slices that may overlap because of late cells. Compaction keeps the depth to 11. Beyond that:

1. The server works out how long its overdue merges will take. If the tablet would reach a depth of 17 sooner, its writes
   are paced so that it will not. The pace falls as fast as it must, and rises slowly while compaction is the bottleneck.
2. Rows that come too soon are refused, and the rest of their write applied. The client sends them again, unless the pause is 0.4 s or more.
3. At 17 the tablet takes no writes until a merge ends. Emptying its memtables, or a move, may still add a file or two.

Readers, other tablets and the catalog are never paced. But a writer whose every batch has a row for the slow tablet goes
at that tablet's pace. A server that merges slowly also puts off merges that would take over 10 s, in favour of small ones.
