# The check at full length

## Problem

Do the promises hold for half an hour at the main job's full rate, while nodes fail? [The program](../test/outside/README.md) lists what the documents promise, and what
would show a breach ([270](270-a-check-at-full-rate.md)). Each round was run once, by someone who had written none of Tern.

**On one machine all held. On separate machines one row was lost, by a bug that is now fixed, and the limit of 1 s is still broken.**

## One machine

c732236, 32 Xeon cores. Three masters, four servers and five storage nodes had 12 cores, and their folders were in memory: so this round tests neither syncs nor a network.

```sh
GOGC=400 taskset -c 12-31 outside -seed 27401 -for 30m30s -rate 2000000 -devices 10000 -tern tern -cpus 0-11 -dir /dev/shm/cluster
```

In 1,830 s there were 126 faults. The median second took 1,998,000 readings. 3.0 billion were acknowledged and read back, beside 7.6 million day scans, 2.2 million calls on
contested rows, 1,873 splits, moves and merges, and 50 backups. There was no violation.

| fault, six times each or more | worst wait, s | limit |
| --- | --- | --- |
| a master is killed, paused, stopped or wiped, the leader or not | 0.24 | 1 |
| a storage node is killed, paused or stopped; wiped | 0.15; 0.61 | 1 |
| a server is stopped | 0.24 | 1 |
| one or two servers are killed, also with a storage node or the leader | 2.1 | 60 |
| a server is paused, or killed while the leader is | 8.1 | 60 |
| two masters are paused | 4.8 | 60 |
| all are killed; and a storage node stays off | 3.6; 29.8 | 60 |

In two of the six pauses of two masters, every server was fenced as they woke. That cost a recovery and nothing else. The guard of [242](242-a-leader-that-wakes.md) was seen to hold only for one.

## Separate machines

Eleven virtual machines with 56 cores and TLS: three masters, four with a server and a storage node, two with a storage node, and two clients that each sent 1,000,000 readings a
second, with seeds 27509 and 27510. Machines lost power, singly and all together; were paused; and were cut off, wholly, one way or in part. The second round repeated the
first 35 of those faults after the fix. **Neither lasted the 30 minutes.**

| | 945154f | c732236 |
| --- | --- | --- |
| seconds; faults | 1,646; 52 | 1,040; 35 |
| readings in the median second | 1,991,000 | 1,981,000 |
| acknowledged, and read back | 2.7 billion | 1.7 billion |
| violations | **1** | 0 |
| longest outage, s | 33.6 | 35.0 |
| stretches with a stall of over 1 s, for each client | **14, 21** | **5, 23** |
| longest stall, s | **4.3** | **8.1** |

- **The lost row.** A client gave up on a drop while etcd had no quorum, dropped the table again, and made a new one of that name. Then the first call arrived
  ([060](060-bugs-found-by-fault-tests.md)).
- **The stalls** come with and without faults, when links fill and lose packets: see [283](283-stalls-on-a-full-link.md). In the second round a bare TCP echo ran beside the clients. It took
  over 0.3 s near 22 of the 28 stalls, where chance would give 10, and 2.3 s during the longest. But only once was it as slow as the stall, and six stalls had no slow echo. So the network is not all of it.

## What was not covered

What the program's README lists, and jumps of clocks. [230](230-the-check-of-the-release.md) has damaged disks, buckets and drains, on an earlier commit and at a hundredth of the rate.
