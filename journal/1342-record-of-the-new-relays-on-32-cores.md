# A record: the new relays on 32 cores

5560627c is the old write path, and 558f1872 has [1340](1340-relays-answer-by-owner.md), [1341](1341-shares-are-sent-again.md), the gate and the windows.
Each row is **one run**, with phases of 10 to 12 s, on a virtual machine of 32 cores. Its host was busy: in the first runs the cores waited 1.4 s for it in each second, all together.
The old path's calm p99 was 62 ms here, and has been 34 to 40 on a quiet host. So these show no goal as met or out of reach, unless they say so.

```sh
S="tern bench scale --seed 71 --faults=false --trials=false --server-cpus 0-19 --client-cpus 20-31 --servers 60 --stores 40 --tablets 120000 --seconds 20"
A="$S --rate 200000 --batch 100 --writer-clients 256"
```

| ms | | a batch's p50 | its p99 | a reading's p99 | a scan's p99 | the nodes' cores | goal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `$A` | old | 25 | 62 | 55 | 9 | 6.0 | |
| | new, twice | 18, 17 | 86, 74 | 60, 39 | 12, 10 | 9.3, 8.9 | 25 and 5 on 8: missed |
| stalls of 100 ms | old | 26 | 108 | 93 | 11 | 6.0 | |
| | new | 20 | 109 | 58 | 13 | 8.7 | a reading 25: missed, but no worse than calm |
| moves | new | 17 | 66 | 54 | 10 | 9.2 | 35: missed, but no worse than calm |
| the Bigtable API | new | 18 | 94 | 94 | 26 | 11.4 | 50 and 10: missed |
| 80 servers, a stall of 2 s | new | 23 | 1,787 | 1,709 | 14 | 11.0 | the worst was 2,147, of 2,500: met. Connections were not counted. |

Offered 2 million readings a second, the old path carried 1.23 million and the new 1.20. The new took 13.9 of the nodes' 20 cores, and 8.0 of the generator's 12.
At those costs 2 million need 23 and 13. So on this host the CPU for a row is the limit, and not only the beat.

## A slow machine

`bench/crowd/run` has 126 servers, 2,000 writers in four generators, and 420,000 readings a second. A relay and 13 other servers run only 20 ms in every 420, for 2 s.
The kernel here has no `netem`, so that stands in for the delayed packets of [943](943-two-thousand-writers-and-one-slow-machine.md). The machine of 32 cores lacked `nft`, so there their link had no limit.

| | old | new | new, on 12 cores at 100,000 a second, with the link limited |
| --- | --- | --- | --- |
| most connections made in a second | 14,921 | 4,809 | 1,102 |
| seconds with over 2,000 | 6 | 3 | 0 |
| carried, a second | 404,007 | 418,795 | 99,582 |
| the worst batch, ms | 5,029 | 4,010 | 3,644 |
| the run | failed, and the cause was not kept | passed | passed |
| before the spell: a batch's p50 and p99 | 28, 111 | 52, 215 | 68, 167 |
| the nodes' cores then | 9.3 | 15.7 of 20 | 7.1 of 9 |

So the new path does not collapse. But **on cores that are nearly full, the shorter beat is slower**, since it needs two thirds more CPU.
The worst batch ended about 2 s after the spell. Writers then asked for their owners only part of the time, which has been mended since.
That was not the cause: the run on 12 cores, repeated, had a worst batch of 3,872 ms, and at most 1,740 connections in a second.

## On a quiet host

That slowness suggested two changes, which are in [a patch](1342-catching-up-and-longer-beats.patch). With **C**, an owner that has missed a beat gets its next delivery as soon as it is free.
With **L**, a beat may last 60 ms. This time the host was quiet. The runs took 8 s, with 256 writers, files in memory, and fewer tablets: 24,000 and 12,600. They are not the goals' runs.

| ms | | a batch's p50 | its p99 | a reading's p99 | a scan's p99 | cores | look-ups |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 60 servers, 200,000 a second in batches of 100 | old | 21.0 | 30 | 28 | 4.6 | 4.7 | 239 |
| | new | 13.1, 13.0 | 34, 32 | 20, 18 | 7.0, 6.4 | 6.9, 6.9 | 483, 495 |
| | C | 12.9, 13.0 | 32, 34 | 18, 19 | 6.2, 6.9 | 6.6, 6.9 | 514, 690 |
| | L | 13.0, 12.9 | 33, 32 | 19, 19 | 6.7, 6.9 | 6.7, 6.8 | 409, 608 |
| | both | 13.1, 13.0 | 34, 30 | 19, 19 | 7.0, 6.6 | 7.0, 6.9 | 522, 449 |
| 126 servers, 420,000 in batches of 1,000 | old | 25.3 | 36 | 31 | 5.7 | 9.0 | 64 |
| | new | 17.9 | 54 | 25 | 6.4 | 13.0 | 1,650 |
| | C | 16.4 | 49 | 24 | 6.1 | 12.7 | 1,285 |
| | L | 17.5 | 52 | 25 | 7.8 | 12.5 | 1,471 |
| | both | 17.6 | 56 | 24 | 6.5 | 12.7 | 1,888 |

Neither gains anything here, so neither is kept. A try on full cores gave no figures: each run was stopped at its limit of 45 s, the old path's too.

**A reading's p99 has fallen by a third, but a batch's has not, and a scan's has risen.** So a few shares are much slower than the rest, and every new run has more look-ups than the old.
A traced run of 30 servers showed the balancer moving busy tablets, about ten at a time, in the seconds after the table was filled. Each time it had 30 to 50 shares refused, and few others were ever refused.
An announcement cannot help a share that is on its way, or a writer's first batch after the move. That probably explains these tails too. Why the old runs had fewer look-ups is not known.
