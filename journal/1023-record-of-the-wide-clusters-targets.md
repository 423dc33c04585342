# The targets of a wide cluster

The latest figure for each, with misses in bold. **They are not all met, and no row has the three runs of three that its target asks for.**
Pairs are the p99 of scans and of batches, in ms, against 10 / 50. No run in the tables lost a row.

## On one machine

```sh
S="tern bench scale --seed 71 --faults=false --trials=false --server-cpus 0-19 --client-cpus 20-31"
A="$S --servers 60 --stores 40 --tablets 120000 --rate 200000 --batch 100 --writer-clients 256"
B="$S --servers 120 --stores 80 --tablets 240000 --rate 400000 --batch 200 --writer-clients 256"
C="$S --servers 60 --stores 40 --tablets 120000 --rate 2000000"
```

Rows with no link are single runs on 32 cores and one disk, with the changes of [1021](1021-the-check-of-the-deputy.md).

| target | command | measured | bottleneck |
| --- | --- | --- | --- |
| a tenth on 6 cores | `$A --seconds 30`, and 8 | 4.9 cores, 3.9 / 34; and 5.1, 4.2 / 40 | |
| a fifth on 12 | `$B --seconds 14` | **12.6, 42 / 211** | the one disk: see below |
| 2 million a second on 14 | `$C --seconds 10` | **0.69 million on 15.3,** on a busy host. **1.57** on 12.6 in [936](936-what-a-wide-batch-waits-for.md) | the beat's steps in series, and the disk |
| a tenth by Bigtable's API on 10 | `$A --seconds 10 --api bigtable` | 6.9, 6.9 / 38 | |
| a tenth with a zone down | `$A --domains 3 --disturb zone-down` | 8.7 / **62**, 7.2 / **53**, 7.3 / 49.6 ([929](929-the-first-second-with-a-zone-down.md)) | all clients look up the moved tablets at once |
| with a storage node's hiccups | `$A --disturb hiccups` | 5.2 / 35, on **6.8** cores, before relays carried logs ([912](912-record-of-speed-with-relays-and-journals.md)) | not repeated since |
| a killed server's tablets in 3 s | `$A --disturb kill-relay` | 1.17 s ([937](937-wide-writers-keep-to-relays.md)) | |
| a killed relay stalls no write for 1 s | the same | 436 ms | A *silent* one can, from 70 servers up (B193). |
| `fleet` no worse than 82e4e8d6 | `tern bench fleet --seconds 30` | 3.4 CPU seconds a million for 3.9; a batch's median **11.8 ms for 9.6** (912) | the log's beat |
| `hot-range` | `--seed 43 --calm 2 --seconds 14` | batch p99 20, for 15 to 24 (912). Later **52** ([992](992-record-of-speed-beside-clickhouse-and-pebble.md)) | one processor, which [1016](1016-one-processor-only-in-a-wide-cluster.md) ended there; not repeated here |
| `recovery` | `--seed 43 --log-bytes 1GB` | 1.48 s for 1.53 (912) | |

To find the bottlenecks, one thing was changed at a time. The last column is how long the machine's cores waited for the host's, so the hosts' load is mixed into every comparison.

| | million a second | cores; the storage nodes' part | p99 | waited, s |
| --- | --- | --- | --- | --- |
| B | 0.40 | 12.6; 3.1 | 42 / 211 | 6.0 |
| B with `--dir` in memory | 0.40 | 9.7; 1.7 | 6.8 / 70 | 0.5 |
| C | 0.69 | 15.3; 4.6 | 103 / seconds | 25 in all three |
| C with `--in-flight 16` | 1.19 | 16.5; 5.1 | 121 / seconds | |
| C in memory | 1.69 | 13.6; 2.5 | 80 / seconds | |

- **B** meets its cores and its scans' limit without the disk that 80 storage nodes share. Why batches still take 70 ms was not found.
- **C** misses without the disk too. Its 64 batches in flight then take 38 ms each, and may take 32. More in flight fill the cores before they reach the rate.
- **C on disk carried under half of what it did, and the cause is not shown.** Its slowest batches had spent 325 ms on an attempt that was refused.
  Smaller clusters on a crowded machine could not tell 0b853633 from this program: 785,000 and 670,000 against 712,000 and 601,000 with 24 servers on disk; 537,000 and 505,000 against 425,000 and 684,000 with 36 in memory.
  There `GOMAXPROCS=4` gave 718,000 and 384,000. No local change was found, and none made.

## On 1,000 nodes

These are runs 6 to 8 of [942](942-record-of-a-thousand-nodes-with-relays.md), one each, by [these commands](../bench/README.md#at-full-size). They are older than the deputy's watch on its relay.

| target | 2,000 writers | 16, with 16 in flight | bottleneck |
| --- | --- | --- | --- |
| 2 million a second | 1.99 | 1.99; **1.10** with the workload's 4 | Four in flight need answers in 32 ms, and had them in 58. |
| 60 cores | 42.3 | 45.0 | That leaves out 3 of masters, 21 of tunnels, and the kernels. |
| 15 in the writers | **18.5** | 14.6 | Unknown: scans and their checks are counted in. |
| a reading's p99 of 50 ms | **72** | **1,331** | the slowest shared machine, and eight crossings of the network |
| a scan's of 10, or two bare round trips | **18.1** (16.2) | **39** (33) | Its answer has 96 KiB. It is within two round trips of that size. |
| a batch's p99; time in stalls | 114; none | 1,399; 0.03% | |
| a machine and then a zone lost, all answers right | back in 5.2 and 23 s | 8.3 and 28 | |
| a cold start in 30 s | **49** | **34** | etcd for 16 to 20 s, and then cores for the replay ([944](944-a-cold-start-of-a-thousand-nodes.md)) |
| the master in 2 GB | 1.4 | 1.3 | |

The four batches in flight are [the workload's](../docs/developing/workload.md), and no setting of the client. Raising the benchmark's default would only hide the miss, so it stays.

## The other conditions

| | state |
| --- | --- |
| Other designs were tried for each miss. | In part. Built: relays ([810](810-relays-for-wide-batches.md)), journals ([820](820-one-journal-on-each-storage-node.md)), no idle timers ([831](831-requests-pay-for-reviews.md)), outlines ([880](880-the-master-holds-outlines.md)), one processor ([928](928-one-processor-for-a-lightly-loaded-server.md)), carried logs ([935](935-the-relay-carries-the-logs.md)), aligned beats. Dropped: shorter beats and paced checkpoints (936). **Not tried:** sending a record before its rows are applied, smaller groups, a disk for each node, moving tablets off slow machines, and fewer watches in a cold start. |
| Someone else checked the promises through relays and journals, under power cuts. | Done in [987](987-the-check-of-carried-logs-and-quotas.md) and [990](990-the-check-of-carried-records-and-the-copy.md), before the changes of 1021. |
| The replaced mechanisms are deleted. | **Not audited.** Direct writes, and an owner's own appends, stay by design. |
| The sizing model is refitted, and checked against the largest run. | Done: within a quarter, narrowly ([1022](1022-short-runs-overstate-an-idle-server.md)). Its syncs are too low. |

**Never run at full size:** flushes and compactions, TLS, Bigtable's API, and a silent machine under 2,000 writers.
