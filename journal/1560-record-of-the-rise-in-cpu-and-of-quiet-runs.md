# A record: the main job's rise in CPU, and quiet runs of other work

All runs were on a virtual machine with 32 EPYC cores that ran nothing else. "Wait" is how long its cores waited for the host's in a whole run, all together. Times of requests are in ms.

## The rise is the fill's flushes, which now come later

[1441](1441-record-of-the-main-job-at-three-million.md) left a rise of 8% untraced. These are `tern bench fleet --seed 71 --idle 0 --seconds 15`, in turn, with every process profiled. Every answer was right.
6545f013 is 8f7372ed but for the benchmark. "Unpaced" is 96a0f44f with `flushHasTime` always false, and has **one run**.

| | 6545f013 | 96a0f44f | unpaced |
| --- | --- | --- | --- |
| wait, s | 1.1, 0.4, 0.5 | 0.3, 0.4, 0.3 | 0.5 |
| carried, millions a second | 2.0, 2.0, 2.0 | 1.99, 2.0, **1.84** | 2.0 |
| CPU s per million: the fill | 2.51, 1.82, 1.80 | 1.60, 1.66, 1.68 | 1.75 |
| the steady phase | 3.82, 3.53, 3.57 | 4.00, 3.90, 4.02 | 3.38 |
| that and the settling, as in 1441 | 3.84, 3.54, 3.59 | 4.29, 3.92, 4.20 | 3.40 |
| the whole run | 2.81, 2.21, 2.21 | 2.21, 2.17, 2.24 | 2.12 |
| share of scanned cells from memtables | 0.34, 0.33, 0.38 | 0.49, 0.45, 0.62 | 0.34 |
| scan p50 | 1.82, 1.69, 1.69 | 1.86, 1.83, 1.87 | 1.78 |
| scan p99 | **80, 29, 21** | 6.9, 4.9, 7.3 | 4.7 |
| batch p99 | **152, 149, 385** | **443**, 23, **1,587** | 22 |
| a sync's mean | | 6.3, 2.6, 9.7 | 2.3 |

The profiles, in µs for a reading, as means of the three runs:

| | 6545f013 | 96a0f44f |
| --- | --- | --- |
| flushes, at the servers | 0.06 | **0.38** |
| receiving files, at the storage nodes | 0.04 | **0.12** |
| scans, at the servers | 0.73 | 0.72 |
| writes, at the servers | 0.51 | 0.49 |
| packing | 0.33 | 0.27 |
| the servers' scheduler | 0.32 | 0.27 |
| the generator | 3.87 | 3.75 |

**Flushes are the whole rise, and the work has moved rather than grown.** The fill writes faster than [paced flushes](1440-flushes-make-way-for-the-log.md) do, so it ends with more in the memtables and the logs, and the steady phase flushes that.
Before, those 15 s had hardly a flush, so their figure was too low for a long run. In the one run whose disk kept up, the nodes took 8.0 to 8.7 cores for nine seconds, and about 7 after that.

So the benchmark's batches now meet flushes, and two runs of three missed their goal by far. These runs do not say whether the flushes or the host made those syncs slow. Nothing was changed.

### The other suspects

In one run of 45 s, each of six changes was taken back or not, at random, for every 250 ms. It took 3.75 s per million, and its batches' p99 was **1,064**; the wait was 1.5 s. The figures are the effect of taking each back, in %.

| | the nodes' CPU | the generator's | scan p50, with its check |
| --- | --- | --- | --- |
| standard error | 2.1 | 1.1 | 1.8 |
| the generator's checks in one list, and not a `sync.Pool` (6c485038) | -4.2 | **-4.0** | **-5.4** |
| larger later chunks | +2.6 | +0.8 | +1.5 |
| fewer yields | +1.1 | +0.4 | -1.2 |
| parts of blocks | +2.8 | +0.7 | +1.6 |
| zstd's room | -4.6 | -0.4 | -2.7 |
| merging runs of entries for reads | -0.5 | 0.0 | -0.2 |

Only the two in bold are clear of chance: the benchmark's own list accounts for about 0.1 ms of a scan's p50. zstd does not show in the profiles' differences. The responses of 120 KiB are the gateway's, which this job does not use.

## Single writes

[1462](1462-record-of-small-calls.md)'s `$F --rate 400000 --callers 6000`, in turn. Each three runs waited 0.4 to 0.5 s.

| | 6545f013 | 96a0f44f | that without the longer beat |
| --- | --- | --- | --- |
| thousands a second | 399, 399, 399 | 399, **384**, 399 | 399, 399, 399 |
| CPU s per million | 9.3, 9.6, 9.4 | 8.0, 7.9, 8.4 | 9.0, 9.0, 9.1 |
| p50 | 9.3, 8.8, 7.6 | 9.0, 11.3, 9.5 | 7.2, 7.2, 8.6 |
| p99 | 403, 402, 402 | 190, 554, 405 | 269, 179, 337 |

The longer beat saves a tenth of the CPU, and costs about 2 ms at p50. The one run that fell behind had it. No run is near the p99 of 15.

## Sixty servers

`$A` and `$S --rate 2000000` of [1342](1342-record-of-the-new-relays-on-32-cores.md), with `--seconds 30`, in turn. The figures are the steady phase's. Every answer was right, and no row was lost.

| `$A` | 8f7372ed | 32ed7b17 | goal |
| --- | --- | --- | --- |
| wait, s | **269**, 0.6, 1.0 | 23, 1.0, 0.4 | |
| batch p50 | 46, 15, 15 | 15, 14, 14 | |
| batch p99 | 403, 38, 52 | 22, 20, 20 | 25 |
| scan p99 | 144, 6.4, 7.5 | 4.8, 4.5, 3.8 | 5 |
| cores | 8.9, 7.5, 7.8 | 7.3, 6.9, 6.6 | 8 |
| look-ups | 509, 529, 1,085 | 25, 53, 22 | |

**The goals are met in all three,** in phases of half the goal's 60 s. The first run's warming phase had 28 and 5.03.

| 2 million offered | 8f7372ed | 32ed7b17 | goal |
| --- | --- | --- | --- |
| wait, s | 0.7, 1.3, 0.4 | 0.7, 0.5, 0.4 | |
| carried, millions a second | 1.38, 1.40, 1.52 | **1.71, 1.55, 1.58** | 2 |
| batch p99 | 9,888, 9,781, 7,786 | **4,616, 7,283, 6,627** | 50 |
| scan p99 | 17, 23, 22 | **20, 16, 17** | 10 |
| the nodes' cores, of 20 | 14.1, 14.2, 14.2 | 14.0, 14.0, 14.0 | |
| the generator's, of 12 | 7.9, 8.0, 8.1 | 8.8, 8.7, 8.6 | |

**That is missed,** on a quiet host and with cores to spare.

## A second site

`go test ./test/replicabench -run - -bench . -benchtime 1x` at 32ed7b17, as in [1490](1490-a-second-site-applies-net-effects.md). Both goals are met.

| | | goal |
| --- | --- | --- |
| wait, s | 0.1, 0.4, 0.2 | |
| thousands of readings a second | 499, 499, 499 | 500 |
| lag p50, s | 0.77, 0.80, 0.80 | |
| lag p99, s | 1.33, 1.36, 1.35 | 3 |
| the worst lag, s | 1.39, 1.45, 1.42 | |
| from `tern promote` to the first write, s | 0.11, 0.13, 0.12 | 5 |
| seeding 5 million readings, s | 3.3, 3.2, 3.3 | |

## The main job beside an erasure

`tern bench fleet --seed 71 --idle 0 --disturb erase --seconds 90` at 32ed7b17. Each run warms for 22 s, is calm for 45, and erases for 45, in which it finished one device and began another. Every phase carried 2 million a second, and every answer was right.

| run | 1 | 2 | 3 |
| --- | --- | --- | --- |
| wait, s | 1.7 | **79** | **102** |
| stolen cores: warming; calm; erasing | 0.01; 0.02; 0.01 | 1.1; 0.13; 0.06 | 0.5; 1.8; 0.14 |
| batch p99 | 23; 22; 24 | 30; 23; 23 | 27; 43; 25 |
| scan p99 | 4.8; 4.7; 5.0 | 8.7; 5.0; 4.9 | 6.4; **10.9**; 5.7 |
| the nodes' cores | 7.0; 7.0; 7.2 | 7.9; 7.5; 7.5 | 8.0; 8.0; 7.9 |

The erasure cost at most 7% at p99. The calm phases are also the plain job for 45 s, after the fill's flushes: 3.5, 3.8 and 4.0 CPU s per million.
In these runs, on another machine of that kind, a sync's mean was never over 3.7 ms, and no batch took over 101, even while the fill was flushed. That points to the host's disk for the slow syncs of the first section, but does not prove it.
