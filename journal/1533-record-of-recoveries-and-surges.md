# Recoveries and surges, timed

These ran on a quiet machine with 32 EPYC cores. The new program is e19cd6a7, and the old one is that without [1531](1531-the-parts-of-a-batch-keep-step.md) and [1532](1532-a-caller-waits-at-the-recovering-server.md). Both had timestamps added to their logs.

## Surges of batches

The two commands of [1430](1430-record-of-surges-and-calm-cost.md) ran side by side, with old and new in turn. Readings are in thousands.

| | twice: old | new | five times: old | new |
| --- | --- | --- | --- | --- |
| capacity, a second | 339, 923, 945 | 766, 653, 771 | 549, 770, 779 | 1,006, 706, 696 |
| answered in time, % of it | 161, 88, 79 | 92, 125, 120 | 95, 100, 102 | **70**, 125, 124 |
| the same, a second | 546, 812, 748 | 708, 817, 921 | 519, 766, 793 | 699, 879, 864 |
| stored for batches that failed | 0, 866, 804 | 257, 602, 250 | 544, 668, 818 | 82, 153, 175 |
| back after, s | 1.2, 1.3, 1.4 | 0.9, 1.0, 0.8 | 1.0, 1.8, 1.9 | 1.3, 0.6, 0.8 |

The capacities vary so much that the percentages say little: the old program's first was far too low, and its surge hardly one. The last three rows show the gain.
**One run missed the goal of 80%.** Its generator was offering 5 million readings a second, and was 242 ms late. It wasted little, so its loss has another cause.

## A zone

The command is that of [1421](1421-a-short-replay-is-not-paced.md), and only the new program ran. All 40,000 tablets had answered after **5.8, 5.7 and 5.7 s,** where 1421 had 6.0 to 6.8 and the goal is 4. Only the zone's 20 servers were fenced.
The logs were sealed at 1.3 s and dealt out by 2.1. The median worker had claimed its tablets at 2.7 s and served them at 3.8, and the last at 4.6 to 5.5.

## One server

Each is one run of the new program.

| | tablets back, s | others' batch p99, ms: before; meanwhile | their scans' | goals |
| --- | --- | --- | --- | --- |
| `tern bench fleet --devices 4000 --rate 1400000 --seconds 10 --idle 0 --disturb kill-server` | **1.6** | 27; 38 | 5; **87** | 1 s |
| `tern bench recovery`, with 20 GB | **27.6** | 78; **102** | 37; **36** | 15 s, 50 and 10 |

The host was contended in the second: it kept the cores waiting for 199 s in a run of 218, and the waits missed their goals before the kill too. No row was lost, and the survivors took 233 CPU seconds.
Their slowest batch took 183 ms, so the waits of 750 to 1,450 ms that [1420](1420-a-recovery-and-the-disks-queue.md) set out from did not come. The scans' 87 ms in the first were not traced. Silent servers and zones were not timed again.

## Where a recovery's time goes

These are earlier runs on a shared machine, so they show proportions, in seconds from the kill.

| | one of three servers: 240 MB of log, 18 tablets, 700,000 readings a second on 7 cores | the leader's zone: 8 of 24 servers, 16,000 tablets, on 8 cores |
| --- | --- | --- |
| a standby leads | | 0.94 |
| the logs are sealed | 0.05 | 1.18 |
| the tablets are dealt out | 0.05 | 1.43 to 1.54 |
| claimed | 0.06 | 1.60 to 2.18 |
| the logs are sorted | 0.82 | 1.63 to 2.30 |
| the tablets serve | 1.53, 1.62 | 2.09 to 3.76 |
| all have answered | 1.70 | 4.51 |

**One server.** No timer has a part. The replay took 4.4 CPU seconds, half to sort and half to write files, and no function had an eighth of that. It had the cores that requests left.
That is 18 CPU seconds for a gigabyte of log, so a second on six spare cores allows about 300 MB. The log in such a run is about all that the server has taken since its start. At the default limit of 1 GiB it would take three times as long.

**A log is still bounded by bytes.** A bound by time would be about 50 MB for each core that the workers can spare. With two such cores each, that changes nothing from about ten servers on, and would have three servers flush several times as often.
With `--log-bytes 128MiB` the log was 107 MB in place of 321, the memtables had 36% of the scanned rows in place of 91%, and a read took up to four files in place of three. Those runs were too crowded to show the cost in time, so the default stays.

**A zone.** The first 0.8 s are etcd's election. After that no timer stands out, and no function. A worker's file took a median of 170 ms to finish and its commit 130, on a disk that others kept busy.
[1532](1532-a-caller-waits-at-the-recovering-server.md) removed most of the look-ups.
