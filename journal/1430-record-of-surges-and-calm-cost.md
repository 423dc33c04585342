# Surges, and the main job, after the new write path

f68f0c80 has the admission, the client's windows and the new relays. 5560627c is the product of 043d5399 with the benchmarks of today.
They ran in turn, three times each, on a virtual machine with 32 EPYC cores and one disk that ran nothing else. Every run ended with `ok`.

Surges go far better. But **in calm running the scans' p99 is worse, and misses its goal in all three runs.**

Each round ran the first command alone, then the next two side by side, and then the last four. Each has a cluster of its own, and all share the disk.

```sh
tern bench fleet --seed 71 --idle 0 --seconds 15 --json

surge="tern bench surge --trial 1 --calm 3 --seconds 6 --after 4 --json"
$surge --load batches --times 2 --server-cpus 0-1 --client-cpus 2-15
$surge --load batches --times 5 --server-cpus 16-17 --client-cpus 18-31

$surge --load small --times 2 --server-cpus 0-1 --client-cpus 2-7
$surge --load small --times 5 --server-cpus 8-9 --client-cpus 10-15
$surge --load scans --times 2 --server-cpus 16-17 --client-cpus 18-23
$surge --load scans --times 5 --server-cpus 24-25 --client-cpus 26-31
```

The host was fairly quiet. In rounds of about 95 s it kept the cores waiting for 18, 1.4 and 18 s in all under the old program, and 13, 3.9 and 1.4 s under the new.

## The main job, at 2 million readings a second

Every run carried its rate, and the generator's lateness had a p99 under 0.6 ms.

| | 5560627c | f68f0c80 |
| --- | --- | --- |
| scan p50, ms | 1.8, 1.7, 1.9 | 1.9, 1.6, 1.8 |
| scan p99 | 8.5, 4.4, 5.2 | **16, 23, 40** |
| batch p50 | 13, 12, 13 | 14, 11, 12 |
| batch p99 | **298**, 21, 22 | **1,006**, 21, **453** |
| the slowest batch | 364, 31, 34 | 1,084, 97, 557 |
| CPU seconds per million, in the cluster | 3.6, 3.2, 3.8 | 3.9, 3.4, 3.8 |
| the same in the generator | 4.2, 4.0, 4.5 | 4.2, 3.7, 4.1 |
| the fill, s | 31, 20, 30 | 28, 27, 27 |
| stolen cores | 0.05, 0.01, 0.35 | 0.15, 0.00, 0.03 |
| bytes written to disk per byte | 1.27, 1.27, 1.27 | 1.28, 1.26, 1.27 |
| seconds in which all tasks waited for I/O, fill included (`/proc/pressure/io`) | 4.9, 4.8, 6.6 | 6.9, 6.2, 5.3 |

- The scans' p99 lies outside the old range in every run. It was 23 ms in the run that had nothing stolen and whose batches held their goal, so neither the host nor a long stall of the log explains it. The cause was not traced.
- Batches missed their goal in two runs against one. Such misses [are old](1182-record-of-the-main-job-after-the-fixes.md), and have been put down to [the disk](307-when-the-disk-stands-still.md).
  These runs neither show that nor rule it out: the report has no times of syncs, and the waits for I/O do not follow the misses.
- The CPU for a reading is about the same: the new median is inside the old range.

## Surges

Each program is offered a multiple of its own capacity. That comes from trials of one second, and varies by up to two thirds, so a high capacity brings a low share.
A dash means that the p99 was not back within the 4 s that followed. No server closed a connection in any run.

| load | commit | capacity, thousands a second | answered in time, % | back, s | connections opened | generator's lateness, p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| batches, 2x | old | 849, 748, 772 | 51, 101, 41 | -, -, - | 20,873, 7,591, 19,386 | 20, 102, 12 |
| | new | 794, 843, 1,003 | 81, 88, 66 | 1.5, 1.0, 2.1 | 413, 211, 218 | 2, 2, 3 |
| batches, 5x | old | 810, 727, 752 | 32, 51, 25 | -, -, - | 60,574, 40,020, 36,734 | 195, 169, 484 |
| | new | 652, 1,063, 1,088 | 98, 71, 62 | 1.6, 2.0, 2.2 | 279, 433, 243 | 12, 63, 56 |
| small, 2x | old | 65, 65, 45 | 120, 70, 92 | -, -, 2.8 | 37,808, 36,388, 24,117 | 212, 144, 91 |
| | new | 113, 103, 124 | 194, 191, 193 | 0, 0, 0 | 281, 446, 798 | 6, 22, 2 |
| small, 5x | old | 62, 70, 35 | 27, 32, 178 | -, -, 2.0 | 54,626, 49,794, 27,412 | 2,320, 2,261, 379 |
| | new | 103, 96, 107 | 380, 409, 446 | 0.4, 0, 0 | 146, 253, 129 | 321, 149, 126 |
| scans, 2x | old | 6.1, 6.0, 5.3 | 71, 82, 92 | -, 3.0, 2.9 | 13,718, 20,242, 11,728 | 1,010, 1,036, 1,313 |
| | new | 6.6, 6.6, 6.1 | 90, 94, 112 | 1.8, 1.3, 0.9 | 2,393, 2,711, 2,589 | 333, 381, 331 |
| scans, 5x | old | 5.8, 7.3, 5.2 | 41, 33, 48 | -, -, - | 16,533, 18,155, 17,067 | 1,677, 1,289, 1,487 |
| | new | 6.2, 6.0, 6.7 | 78, 78, 78 | 1.5, 1.1, 0.8 | 2,532, 2,384, 2,723 | 610, 495, 530 |

These are p99s in ms. A failure counts as 2,000.

| load | commit | the load, calm | bystanders' batches, calm | in the surge | bystanders' scans, calm | in the surge |
| --- | --- | --- | --- | --- | --- | --- |
| batches, 2x | old | 54, 18, 37 | 57, 29, 30 | 2,000, 1,992, 2,000 | 24, 5.7, 17 | 2,000, 348, 517 |
| | new | 19, 28, 17 | 18, 41, 17 | 33, 31, 29 | 4.3, 10, 4.9 | 13, 14, 19 |
| batches, 5x | old | 23, 17, 119 | 36, 17, 103 | 2,000, 1,634, 1,153 | 9.6, 5.4, 67 | 667, 646, 693 |
| | new | 19, 22, 18 | 20, 26, 18 | 39, 72, 57 | 7.2, 8.5, 5.0 | 21, 50, 46 |
| small, 2x | old | 111, 132, 124 | 97, 124, 103 | 2,000 in all | 85, 73, 107 | 2,000 in all |
| | new | 327, 394, 300 | 87, 145, 97 | 75, 103, 67 | 65, 104, 94 | 50, 68, 54 |
| small, 5x | old | 134, 80, 203 | 128, 71, 200 | 2,000 in all | 79, 46, 73 | 2,000 in all |
| | new | 360, 432, 327 | 107, 109, 104 | 444, 287, 279 | 75, 64, 66 | 544, 210, 275 |
| scans, 2x | old | 7.5, 5.7, 15 | 16, 16, 27 | 1,700, 1,246, 1,755 | 6.3, 6.6, 15 | 1,604, 1,189, 1,551 |
| | new | 8.3, 7.0, 6.1 | 13, 12, 15 | 505, 558, 604 | 7.6, 7.5, 5.8 | 422, 450, 520 |
| scans, 5x | old | 9.0, 8.1, 6.9 | 14, 17, 15 | 2,000, 1,800, 1,346 | 10, 5.8, 6.2 | 1,415, 1,323, 1,577 |
| | new | 6.3, 84, 71 | 13, 43, 43 | 880, 1,234, 1,104 | 6.1, 10, 22 | 873, 1,009, 886 |

- In batches the new program answered 640,000 to 760,000 readings a second, whatever was offered. That is short of its capacity of one second, but steady. The old one answered 190,000 to 760,000.
- With scans, and small writes at 5x, the generator's six cores were too few. The bystanders live in the generator, so those rows say little about the servers.
- Small writes pass their capacity because the client merges those that wait. Their calm p99 is about three times the old one, at a rate that is 1.4 to 3.1 times as high.
  The limit for being back is twice that p99, so their 0 s is by a loose limit.

## A first series, whose reports were lost

4df241db ran the first three commands in turn with 5560627c, three times each. The script that read the reports failed, and kept only their ends. Every `fleet` run exited with 0 and carried its rate; its latencies are not known.
The host kept the cores waiting for 0.5 to 8.8 s a round.

| load | commit | capacity, thousands | bystanders' scans in the surge, p99, ms | rows stored but not acknowledged, millions |
| --- | --- | --- | --- | --- |
| batches, 2x | 5560627c | 782, 797, 957 | 435, 566, 875 | 2.6, 2.2, 3.0 |
| | 4df241db | 953, 728, 770 | 22, 21, 20 | 0.43, 0.53, 0.53 |
| batches, 5x | 5560627c | 1,025, 802, 860 | 1,084, 675, 739 | 2.0, 2.9, 2.8 |
| | 4df241db | 790, 928, 807 | 26, 23, 18 | 0.52, 0.62, 0.44 |

Not run: the cold and the messy workloads, surges through the Bigtable API, and 60 servers.
