# The check of the release

## Problem

Since [098](098-the-check-repeated.md), log rolls, confirmations of reads, recovery, moves, the collector and fencing have changed, and TLS,
backups, sums, drains and buckets are new. So someone who wrote none of it checked again, on 21 virtual machines. Fixes landed meanwhile;
the last commit checked is f8689d0.

**No answer was wrong and no acknowledged write was lost. The limits of 1 s and 60 s were each passed.**

## What is promised

| promise | checked by | verdict |
| --- | --- | --- |
| 1. An acknowledged write survives any crash. | chaos, tally, power cuts | held |
| 2. Reads see earlier writes, and a row's writes are atomic. | chaos, tally | held |
| 3. Scans are in order, and repeat and skip nothing. | chaos | held |
| 4. A fenced server's writes are never applied. | chaos, pauses, partitions | held |
| 5. No wrong answer; refused means never, and unknown at most once. | chaos, tally | held |
| A node may come back with an empty, old or damaged disk. | chaos | held |
| An acknowledged addition counts exactly once. | tally | held |
| A backup has all that was acknowledged before it, and nothing sent after. A failed one is whole or absent. | tally | held |
| All that holds with TLS, on a bucket, and during a drain. | chaos; tally but for the bucket | held |
| A server that is cut off loses its tablets within about 25 s, and no other does. | the masters' logs | held: 19 s at most |
| No stall is over 1 s. | tally, doubling | **missed:** 1.6 s behind a frozen master, 1.02 s in a doubling |
| Recovery takes at most 60 s, even if a machine never returns from a power cut. | chaos, tally | **missed once:** about 61 s |

*Chaos* is [`tern bench chaos`](../docs/developing/chaos.md). *Tally* is `bench/tally` of 621312b, since removed. It sends 500 additions a second, each to
a digit of its own, so that a scan shows how often each was applied. It reshapes its table, backs it up about once a second, and restores
and judges every backup. It also forges a lost and a doubled addition, and must catch both.

## A cluster on each machine

`tern bench chaos --json --seconds 150 --seed SEED`, on eight cores. A seed is a column's digits and then the row's. Each of the 43 runs that began
had no violation; the cells give the longest outage in seconds.

| | `--masters`, `--stores`, other flags | 856a0b6: 23010, 23020 | c0af868: 23030, 23040 | a6c7d09: 23050 | f8689d0: 23070 |
| --- | --- | --- | --- | --- | --- |
| 1 | 3, 5, `--servers 4` | 6.9, 7.8 | 4.5, 12.0 | 6.8 | 6.3 |
| 2 | 3, 3, `--secure` | 11.2, 8.1 | 6.0, 8.1 | 6.9 | 9.7 |
| 3 | 1, 3 | 6.9, 7.2 | 12.5, 7.2 | 7.3 | 5.9 |
| 4 | 3, 3, `--bucket` on versitygw | 7.5, 5.4 | **did not start**, 9.1 | 12.2 | 10.2, with seed 230304 |
| 5 | 1, 3, `--secure` | 7.6, 7.4 | 9.2, 7.4 | 7.7 | |
| 6 | 1, 5, `--servers 4` | 11.3, 8.6 | 6.6, 6.6 | 8.6 | |
| 7 | 3, 5, `--secure --faults wipe,rollback,rot,reshape,kill` | 1.9, 0.8 | 0.6, 1.0 | 0.8 | |
| 8 | 3, 5, `--servers 5 --secure --faults kill,kill-all,pause,term,reshape` | 8.3, 13.1 | 9.8, 5.8 | 18.0 | |

In all: 1,974 kills, 497 of all nodes, 644 pauses, 1,024 SIGTERMs, 256 wipes, 198 rollbacks, 240 rots and 27,321 reshapes, under 15.7 million
calls on single rows, 81 million rows in bulk and 595,000 scans. In 230304 a master ended at its first trial of the bucket, which f8689d0 fixes (060).
Four more runs were stopped in their first half minute, to make room for that commit.

## Clusters on separate machines

Machines had two cores. *Apart* is 3 masters, 4 storage nodes and 4 servers, each alone on a machine. *Together* is four machines with TLS,
each with a storage node and a server, and three with a master. Servers had `--buffer-bytes 64MiB --log-bytes 64MiB`. From another machine came
`tern bench chaos --json --seconds N --seed SEED`, given the cluster, and `tally -for Ns -seed SEED`.

| commit | N | faults | seed apart, together | longest outage by chaos | longest wait by tally |
| --- | --- | --- | --- | --- | --- |
| 856a0b6 | 200 | Single machines are frozen or lose power, some silently. | 23041, 23042 | 6.4 s, none | 4.7, 8.0 s |
| 856a0b6 | 280 | A server is cut from its peers; one-way cuts; the leader is cut from the servers; all lose power, and one is 26 s late; a wipe; drains; all masters lose power. | 23043, 23044 | 37.6, 44.0 s | 39.4, 44.0 s |
| c0af868 | 330 | Single machines as above; a wipe; a cut from peers; a one-way cut; all lose power for 8 s, and one stays off 70 s more; drains. | 23045, 23046 | 38.3, **63.5 s** | 39.6, **61.9 s** |
| f8689d0 | 225 | The same without drains. | 23047, 23048 | 37.7, 45.7 s | 38.9, **69.5 s** |

There was no violation, in 1,035,000 additions and 1,460 backups either. Every server that was fenced had been struck. In 23042 only tally ran:
chaos ignores `--ca` when given `--masters` with addresses, so the later runs used `--cluster`.

- **The 60 s.** The long waits include the 8 s without power. From its return, 63.5 s is 55 and 69.5 s is about 61. Of that, 27 s is the wait
  for the absent storage node (081), and apart that was nearly all. Together, one server then timed out on every storage node, even its own machine's.
  We think that the clients' backlog starved it, since tally alone had 17,000 calls waiting, but have not shown it.
- **A master frozen or without power,** apart, 16 times: the longest write took **1,648 ms** once, in 23047, and otherwise at most 588 ms. That master
  did not lead Tern. We guess that it led etcd.
- **A storage node,** 8 times: at most 356 ms. Reshaping alone made waits of over 100 ms here, so this cannot judge the goal of 100 ms.
- Together, additions also waited up to 1.3 s between the faults.

## Doubling the servers

As in [136](136-doubling-the-servers.md): six two-core machines with a server of 2,000 tablets and a storage node each, and six more after 30 s of
`tern bench fleet --seed 23031 --devices 12000 --tablets 12000 --seconds 10 --idle 0`, with twelve `--steps` of 300000. One run at each commit, and every
answer was right. In the first two, hosts took up to a third of a machine's time.

| commit | worst batch before, after | worst scan | load within 20% of the mean |
| --- | --- | --- | --- |
| 856a0b6 | **1,201, 1,717 ms** | 752 ms | **not in 90 s** |
| c0af868: convoys leave in waves | 358, 640 ms | 521 ms | **not in 90 s** |
| a6c7d09: slight tablets go on moving | 663, **1,018 ms** | 912 ms | after 24 s |

## What was not covered

- That a write has two copies *when it is acknowledged*, and that only one server writes. Only what would follow from a breach is seen.
- A bucket that fails, or one under power cuts; backups and sums on a bucket; copying backups out and in; drops of rows; minimums and maximums.
- Slow or full disks, clock jumps, and networks that only lose or delay packets.
- Rights, revoking tokens and renewing certificates; replacing masters, upgrades, and forgetting a storage node. The one drain of a storage node was cancelled unfinished.
- A failed backup that exists all the same: none of the 19 did.
- Faults at the main job's rate. The load was about 20,000 rows and a few thousand calls a second.
