# A record: the speed of 0.2.0

These ran on virtual machines with 32 EPYC cores and one disk that ran nothing else, a fresh one for each series. c8f536e6 is 0.2.0 but for its last fixes of faults, in the masters and their etcd client. Each version used its own `tern bench`, and they ran in turn.
[bench/](../bench/README.md) has the commands. No run is left out. Times are in ms, CPU is in seconds per million readings, and bold misses a goal. "Wait" is how long the cores waited for the host's in a whole round, all together.

## The README's rows

| | 5206ee07 | c8f536e6 |
| --- | --- | --- |
| wait, s | 204, 1.0, 1.6 | 46, 1.1, 1.9 |
| **tidy:** the fill, s | 45, 26.7, 25.2 | 28.6, 20.3, 26.0 |
| its CPU | 3.3, 1.8, 1.7 | 2.1, 1.7, 1.8 |
| CPU of both steps and the settling | 4.7, 3.6, 3.5 | 3.8, 3.3, 3.3 |
| peak memory, GiB | 7.5, 7.9, 7.7 | 7.4, 7.7, 7.6 |
| **tidy at 2,000,000:** carried, millions | 2.00, 2.00, 2.00 | 2.00, 2.00, 2.00 |
| scans a second | 4,999, 4,999, 4,999 | 4,999, 5,000, 4,999 |
| scan p50 | 2.6, 1.7, 1.6 | 2.2, 1.8, 1.9 |
| scan p99 | **38**, 5.2, 4.2 | 5.7, 7.7, 4.9 |
| batch p50 | 17.5, 12.6, 10.7 | 14.2, 14.5, 13.4 |
| batch p99 | **135**, 23.6, 19.8 | 24.9, **315, 120** |
| CPU | 4.5, 3.4, 3.3 | 3.7, 3.3, 3.3 |
| **tidy at 3,000,000:** carried, millions | **2.12, 2.56, 2.67** | **2.40**, 3.00, 3.00 |
| scans a second | 7,474, 7,499, 7,499 | 7,498, 7,499, 7,498 |
| scan p50 | 8.7, 2.5, 2.2 | 3.1, 2.8, 2.9 |
| scan p99 | **195, 13.3, 10.7** | **14.8, 13.1, 12.5** |
| batch p50 | 1,759, 16.3, 14.2 | 19.7, 75, 14.1 |
| batch p99 | **4,502, 2,365, 1,869** | **3,181, 615**, 47 |
| CPU | 4.8, 3.7, 3.5 | 3.9, 3.3, 3.4 |
| **cold:** the fill, s | 39, 36, 37 | 42, 35, 37 |
| its CPU | 4.7, 4.4, 4.5 | 5.1, 4.4, 4.6 |
| CPU of both steps and the settling | 10.3, 9.8, 10.4 | 8.6, 8.5, 9.0 |
| peak memory, GiB | 3.7, 3.7, 3.8 | 3.4, 3.5, 3.6 |
| **cold at 600,000:** carried, millions | 0.60, 0.60, 0.60 | 0.60, 0.60, 0.60 |
| scans a second | 1,500, 1,499, 1,500 | 1,500, 1,500, 1,499 |
| scan p50 | 3.0, 2.8, 3.0 | 3.1, 3.0, 3.2 |
| scan p99 | 7.7, 7.2, 7.7 | 7.8, 7.3, 7.6 |
| batch p50 | 11.6, 11.7, 11.8 | 18.2, 17.5, 18.2 |
| batch p99 | 19.0, 19.4, 20.6 | 32, 31, 31 |
| CPU | 11.2, 10.7, 11.1 | 9.3, 8.8, 9.3 |
| **cold at 1,200,000:** carried, millions | **1.11**, 1.19, **1.10** | 1.20, 1.20, 1.20 |
| scans a second | 2,994, 2,998, 2,991 | 2,999, 2,999, 2,999 |
| scan p50 | 7.5, 6.2, 8.4 | 3.5, 3.7, 4.1 |
| scan p99 | **37, 41, 36** | 9.7, **14.5, 16.0** |
| batch p50 | 292, 38, 665 | 20.4, 21.8, 24.6 |
| batch p99 | **1,418, 174, 1,463** | 37, 49, **70** |
| CPU | 9.7, 9.1, 9.8 | 8.1, 8.3, 8.6 |
| **messy:** the fill, s | 29.7, 28.1, 30 | 26.5, 25.9, 31 |
| its CPU | 7.9, 7.3, 7.9 | 7.0, 7.0, 8.1 |
| CPU of both steps and the settling | 21.3, 19.3, 20.4 | 15.4, 15.5, 16.1 |
| peak memory, GiB | 5.1, 5.1, 5.2 | 4.9, 4.8, 5.0 |
| **messy at 300,000:** carried, millions | 0.30, 0.30, 0.30 | 0.30, 0.30, 0.30 |
| scans a second | 749, 747, 748 | 750, 750, 749 |
| scan p50 | 6.1, 5.9, 6.1 | 4.9, 5.0, 5.2 |
| scan p99 | **15.1, 14.9, 13.3** | 9.7, 9.8, **10.1** |
| batch p50 | 16.8, 17.0, 16.7 | 20.5, 21.4, 21.6 |
| batch p99 | 29.2, 31, 27.0 | 34, 35, 36 |
| CPU | 20.3, 19.8, 20.9 | 14.6, 14.8, 16.5 |
| **messy at 600,000:** carried, millions | **0.55**, 0.60, 0.59 | 0.60, 0.60, 0.60 |
| scans a second | 1,376, 1,497, 1,487 | 1,499, 1,499, 1,499 |
| scan p50 | 270, 8.1, 46 | 5.0, 5.1, 5.2 |
| scan p99 | **777, 48, 163** | **11.8, 11.9, 11.2** |
| batch p50 | 216, 20.0, 89 | 16.6, 16.6, 17.3 |
| batch p99 | **894, 78, 248** | 32, 32, 33 |
| CPU | 21.1, 18.0, 19.7 | 15.5, 15.5, 15.6 |
| a sync's mean: tidy at 2 million; at 3 | | 3.2, 4.2, 3.0; 5.4, 4.2, 2.6 |

Every answer was right. The host was busy during the first round's tidy runs, above all the old version's.

- **At 2 million, tidy rows cost what they did, and batches missed their goal in two runs of three.** In the two quiet rounds the old version held it and the new did not.
  The old version has missed it as often before ([1182](1182-record-of-the-main-job-after-the-fixes.md)), so three runs neither show a loss nor rule one out. At 3 million the new version carried the rate in both quiet rounds, and the old in none.
- Cold rows take a sixth less CPU, and carry 1.2 million. Messy rows take a fifth less, and carry 600,000 with scans just over their goal.
- **At the lower rates a batch waits longer than it did:** 6 ms more at the median and 12 at p99 with cold rows, and 4 and 6 with messy ones. The [log's longer beat](1461-readers-rest-and-logs-wait-longer.md) is the likely cause, and was not timed apart.
- The new generator reads a messy scan's answer about 1 ms sooner than the old. That part of the scans' gain is not the product's.

## Sixty servers

| | 5206ee07 | c8f536e6 |
| --- | --- | --- |
| wait, s | 5.7, 1.1, 4.8 | 1.1, 2.4, 1.6 |
| **200,000 a second, for 30 s:** carried, millions | 0.20, 0.20, 0.20 | 0.20, 0.20, 0.20 |
| scan p99 | **8.1**, 4.5, **5.1** | 4.2, 4.5, 4.4 |
| batch p50 | 23.6, 22.3, 22.8 | 14.4, 14.8, 14.4 |
| batch p99 | **55, 40, 46** | 20.6, 20.8, 19.8 |
| the worst batch | 173, 85, 107 | 36, 53, 39 |
| a reading's p99 | 48, 34, 39 | 19.5, 19.6, 19.0 |
| cores of servers and storage nodes | 6.6, 5.6, 6.0 | 8.1, 8.4, 8.0 |
| the generator's | 2.1, 1.8, 1.9 | 2.0, 2.0, 2.1 |
| the masters' | 0.6, 0.6, 0.7 | 0.7, 0.7, 0.7 |
| **2 million, for 15 s:** carried, millions | 1.49, 1.46, 1.71 | 1.66, 1.59, 1.52 |
| scan p99 | **27.5, 72, 16.2** | **33, 16.4, 25.0** |
| batch p50 | 2,804, 3,019, 1,353 | 1,791, 1,881, 1,846 |
| batch p99 | **3,797, 4,096, 2,146** | **2,957, 3,629, 4,139** |
| the worst batch | 3,974, 4,206, 2,263 | 3,075, 3,696, 4,291 |
| a reading's p99 | 3,779, 4,092, 2,140 | 2,955, 3,625, 4,127 |
| cores of servers and storage nodes | 15.9, 16.7, 14.9 | 16.7, 16.8, 17.1 |
| the generator's | 8.2, 8.0, 8.0 | 8.9, 9.1, 8.9 |
| the masters' | 0.8, 0.8, 0.8 | 0.8, 0.8, 0.8 |

No row was lost. The phases are a half and a quarter of the goals' 60 s.

- At 200,000 the goals for waits are met in all three runs, and a batch's p99 has halved. **That takes a third more cores,** and two runs passed the goal of 8.
- **2 million are not carried,** and the new version's rates lie inside the old one's range. [1600](1600-a-beat-waits-for-the-disks.md) had up to 1.83 million on another machine.

## The peers, and the baseline

Each round ran Pebble, ClickHouse and Tern under the peers' generator, and then `tern bench fleet --seed 71 --idle 0 --devices 5000 --rate 1000000 --seconds 10` of [the baseline](009-the-baseline.md) and of today.
The waits were 0.1, 0.2, 0.2 s for the first two, and 0.3, 1.0, 0.6 for the rest.

| | Tern | Pebble 2.1.7 | ClickHouse 26.12 |
| --- | --- | --- | --- |
| carried, millions | 1.00, 1.00, 1.00 | 1.00, 1.00, 1.00 | 0.69, 0.81, 0.64 |
| scans missed | 0, 0, 0 | 0, 0, 0 | 12,926, 15,267, 13,941 |
| CPU, with the settling | 3.1, 3.4, 3.4 | 5.8, 8.6, 7.7 | 15.4, 14.0, 18.1 |
| scan p99 | 3.4, 3.8, 3.7 | 2.8, 2.8, 2.8 | 6,129, 6,992, 6,524 |
| batch p99 | 30, 30, 31 | 4.5, 4.7, 5.3 | 3,384, 2,686, 3,987 |
| the fill, millions a second | 5.14, 4.87, 5.08 | 1.65, 1.56, 1.50 | 6.57, 5.90, 5.59 |
| its CPU | 1.8, 1.9, 1.8 | 5.2, 5.3, 5.0 | 0.6, 0.6, 0.6 |
| the last flush, spread over all readings | 0.2, 0.2, 0.3 | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 |
| peak memory, GiB | 4.0, 4.0, 4.1 | 3.2, 2.9, 2.9 | 2.9, 3.0, 2.9 |
| stored bytes | 16.4, 16.4, 16.4 | 47, 48, 48 | 15.5, 15.5, 15.5 |

| | 136541d | c8f536e6 |
| --- | --- | --- |
| carried, millions | 1.00, 1.00, 1.00 | 1.00, 1.00, 1.00 |
| CPU | 7.7, 8.5, 8.5 | 3.2, 3.6, 3.5 |
| with the settling | 7.7, 8.5, 8.5 | 3.2, 3.6, 3.5 |
| scan p99 | 5.8, 6.9, 6.5 | 4.5, 4.8, 4.8 |
| batch p99 | 7.2, 9.9, 8.7 | 30, 31, 31 |
| the fill, s | 4.1, 4.3, 4.4 | 4.7, 4.9, 4.9 |
| its CPU | 1.6, 1.7, 1.7 | 1.6, 1.8, 1.7 |
| peak memory, GiB | 6.6, 6.4, 6.4 | 3.8, 3.8, 3.8 |

Every answer was right. By the medians:

- Tern takes 44% of Pebble's CPU, or 47% with the last flush. **The goal of a quarter is missed.** ClickHouse fell behind and missed over half of its scans, which lowers its CPU.
- Tern takes 41% of the baseline's CPU. The baseline has its own generator, with the same flags and keys, and promises less.
- **A batch's p99 at this rate is 30,** where [992](992-record-of-speed-beside-clickhouse-and-pebble.md) had 18 and the baseline has 9. That is the same rise as with cold rows.

## Surges

5206ee07 has no such benchmark. Twice and five times ran side by side, with the nodes on cores 0-1 and 16-17, and shared the disk. The waits were 1.9, 4.2, 1.4 s. A failure counts as 2,000 ms.

| API, load, times | capacity, thousands a second | answered in time, % | back, s | connections closed | generator's lateness, p99 | other table's batch p99: calm; surge | its scan p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| native, batches, 2 | 564, 803, 834 | 113, 96, 104 | 0.9, 0.9, 0.7 | 0, 0, 0 | 5.6, 2.6, 2.2 | 32, 32, 29.6; 67, 47, 38 | 5.7, 5.9, 5.0; 29.6, 21.5, 10.3 |
| native, batches, 5 | 659, 822, 886 | 89, 92, 103 | 0.8, 0.9, 0.8 | 0, 0, 0 | 119, 90, 40 | 32, 34, 30; 106, 88, 47 | 6.5, 7.6, 5.2; 84, 70, 24.8 |
| native, small, 2 | 175, 104, 141 | 197, 194, 195 | 0, 0, 0 | 0, 0, 0 | 2.4, 3.1, 13.3 | 91, 92, 72; 69, 86, 62 | 51, 58, 42; 37, 50, 46 |
| native, small, 5 | 127, 121, 108 | 438, 398, 461 | 0, 0, 0 | 0, 0, 0 | 70, 124, 28.7 | 84, 112, 76; 141, 217, 87 | 42, 48, 58; 119, 203, 59 |
| native, scans, 2 | 7.1, 7.4, 7.8 | 137, 119, 115 | 1.1, 1.2, 1.1 | 0, 0, 0 | 54, 60, 120 | 25.0, 17.0, 15.6; 168, 117, 239 | 8.0, 8.5, 6.9; 116, 118, 216 |
| native, scans, 5 | 6.7, 8.9, 6.3 | 123, 91, 133 | 1.1, 1.0, 1.1 | 0, 0, 0 | 140, 321, 340 | 16.2, 14.5, 12.8; 232, 379, 539 | 8.4, 9.7, 8.4; 221, 319, 465 |
| Bigtable, batches, 2 | 445, 657, 582 | 134, 102, 115 | 0.8, 1.1, 1.0 | 0, 0, 0 | 0.6, 0.6, 0.5 | 38, 37, 32; 73, 67, 77 | 10.2, 14.2, 8.3; 60, 40, 53 |
| Bigtable, batches, 5 | 501, 491, 497 | 117, 120, 133 | 0.7, 0.7, 0.8 | 0, 0, 0 | 1.5, 2.8, 2.3 | 31, 33, 40; 94, 80, 72 | 8.4, 7.5, 9.8; 77, 50, 42 |
| Bigtable, small, 2 | 59, 66, 73 | **82, 57, 54** | 1.3, 1.4, 0.4 | 0, 0, 0 | 12.7, 4.4, 6.5 | 67, 97, 69; 759, 313, 366 | 41, 80, 38; 767, 370, 398 |
| Bigtable, small, 5 | 78, 83, 78 | **34, 54, 19** | 1.2, 0.6, 0.8 | 0, 0, 0 | 72, 88, 85 | 48, 112, 115; 2,000, 542, 1,962 | 38, 72, 82; 2,000, 700, 1,749 |
| Bigtable, scans, 2 | 1.4, 1.7, 1.6 | 113, 103, 108 | 1.6, 1.3, 1.6 | 0, 0, 0 | 0.8, 0.8, 0.8 | 13.2, 12.6, 9.8; 66, 53, 117 | 7.8, 6.2, 6.3; 55, 54, 78 |
| Bigtable, scans, 5 | 1.6, 1.7, 1.5 | 84, 87, 98 | 0.9, 0.7, 0.9 | 0, 0, 0 | 1.4, 2.2, 0.8 | 13.8, 13.8, 12.7; 180, 94, 138 | 7.3, 7.7, 6.3; 485, 414, 637 |

Every answer was right, and every run was back within 2 s. **Small writes through the Bigtable API miss their shares in all six runs,** and the other loads meet them.
The other table's p99 **more than doubles** with every load but native small writes at twice the capacity. The bystanders live in the generator, so where it ran over 100 ms late they say little about the servers.

## Older figures that left the manual

`bench/degraded/run.sh ./tern 180 KILL` times a lone client's writes inside the server. These are the least and the most of three means, in ms, on the same kind of machine.
They are from before 0.1.0. A log of two copies now also waits for a witness, so with 60 or 180 nodes the last column is too low.

| storage nodes in three zones | all up | the first 2 s | from 8 s on |
| --- | --- | --- | --- |
| 3, one frozen | 1.6 to 1.7 | 5.1 to 5.6 | 1.3 to 1.4 |
| 60, a zone frozen | 1.6 to 1.7 | 2.4 | 1.3 to 1.4 |
| 180, a zone killed | 1.6 to 2.0 | 2.6 to 3.4 | 1.4 to 1.6 |
