# Benchmark runs up to 82e4e8d6

The README and bench/README.md had these runs, of many versions. What misses its goal is in bold.

## Beside HBase

The main job is to store a fleet's readings durably while dashboards scan one device's last day, one scan for every 400
readings ([the workload](../docs/developing/workload.md)). Both stores kept three copies, synced before answering, and shared the same 12
cores of one virtual machine among all their processes. Every answer was checked.

| | HBase 2.6.4, at its best | Tern |
| --- | --- | --- |
| readings a second, with scan p99 ≤ 10 ms and batch p99 ≤ 50 ms | misses the limits at 50,000; its cores are full at 300,000 | **2,000,000**, with 5,000 scans, in two runs of three |
| the same with 2,000 tablets a server and cold caches (7b6468c, on the second machine below) | not run | 600,000, in five runs of six. It keeps up with 1,000,000, but [its scan p99 is 9 to 19 ms](#a-full-server) there |
| loading with no scans, readings a second | 656,000 | 4,500,000 to 5,700,000 |
| CPU seconds per million readings, with scans | 37 | 3.4 to 3.9, and 3.3 more in the load generator |
| a day's scan on an idle cluster, p50 / p99 | 5.2 / 11 ms | 1.1 / 2.6 ms |
| stored bytes per reading and copy | 33.8 | 16.5 |
| bytes written to disk per byte ingested | 6.6 | 1.8 |

![p99 of scans and batches against the rate of readings](../docs/latency.svg)

```sh
go run ./cmd/tern bench fleet                               # needs 28 cores and 30 GB of disk
bench/hbase/run --regions 12 --rate 50000,200000,300000     # needs Java 17 and Maven too
```

That rate is at the edge of what the one disk takes. In three full runs the scans' p99 was 4.5, 4.9 and 8.0 ms, and the batches' 27, 44 and 158 ms.
The rest of the table is of an earlier version, and the plot of one before that. [On a second kind of machine](309-the-release-measured-again.md), where HBase has not run, a later version
**held both limits in one run of three** (batch p99 17, 474 and 4,456 ms), and at 1,400,000 a second in two of three. That machine's disk [has slow spells](307-when-the-disk-stands-still.md) at such rates, with or without Tern.
All of this was measured before [each sync of a log was followed by a second](bugs/508-b8-log-tail.md#a-high-water-mark). [With that and the other fixes](#what-the-fixes-since-7b6468c-cost), 722e816 takes 7% more CPU than 7b6468c at that rate, and 2 ms longer for a batch. An earlier comparison, of 495e9ad, gave 14%.
[bench/](../bench/README.md) has every run, the worse ones too, and the harder variants of the workload.

## Scaling out

![Readings a second for each server, and the wait of a batch, from 6 servers to 48](../docs/scaling.svg)

Each virtual machine has two cores, a server and a storage node, and is offered the same work in unsorted batches. The goal is that each of 96
servers carries 80% of what each of 6 does. **96 machines could not be had, and the goal is already missed at 48:** each carried 94% at 24, and 56% at 48.
Every batch waits for the slowest machine, and these lose up to a quarter of their time to their hosts. A bare round trip between them takes 10 to
15 ms at p99, so the limit on scans cannot be judged there; the one on batches held up to 12, at a light load. [The journal](137-scaling-out-on-machines.md) has the figures.

[Doubling](136-doubling-the-servers.md) from 6 servers of 2,000 tablets to 12 spread the load in 15 to 18 s, and no request waited over 0.74 s.
[docs/operating/sizing.md](../docs/operating/sizing.md) says what 900 TB would need.

At full size, 1,000 processes on 56 machines took 2 million readings a second into 1.2 million tablets, with every answer right. That needed
batches of 20,000, and missed the limits on latency tenfold. [The latest run](293-a-sixth-run-of-a-thousand-nodes.md), on 50 machines, was offered 1.7 million. It recovered
from one death in 2.6 s, from 76 at once in 18 s, and from a cold start in 50 s. [An earlier one](124-a-thousand-nodes.md), with a third fewer cores, took 94 s over that.

## The headline

2,000,000 readings and 5,000 scans a second, for 120 s. What misses its goal is in bold, here and below.

| | scan p99, ms | batch p99, ms | CPU s per million |
| --- | --- | --- | --- |
| [Xeon](114-against-the-baseline-again.md), an earlier version | 4.5, 4.9, 8.0 | 27, 44, **158** | 3.4 to 3.9 |
| Xeon, the baseline | 6.6, 9.4, 9.8 | 16, **376**, 21 | 4.6 to 4.8 |
| [EPYC](309-the-release-measured-again.md), the release | 7.2, **11.6**, 7.8 | 17, **4,456, 474** | 4.1 to 4.2 |
| EPYC, the baseline | **361, 31, 16** | **1,046, 235**, 26 | 5.2 to 5.4 |

So the release held both limits in one run of three, and the baseline in none, though the host took cores from its first. In one run **a batch was 4.9 s late** with no fault; the slowest call
took 0.95 s. The one disk, which has all three copies, is known to have [slow spells](307-when-the-disk-stands-still.md).
At 1,400,000 a second two runs of three held; the third had a batch p99 of **130** ms, and its debt grew. [The journal](309-the-release-measured-again.md) has those, and the hot range, recovery and overload.

With packed memtables and time windows (1d21b15), in turn with 54a231f on the EPYC, `--seed 41 --seconds 60 --idle 5`:

| | scan p99, ms | batch p99, ms | CPU s per million | disk bytes per byte | peak memory, GiB |
| --- | --- | --- | --- | --- | --- |
| 54a231f | **24.7**, 9.6, 6.1 | **292, 218**, 14 | 4.6, 4.1, 3.9 | 1.53 to 1.54 | 16.3 to 16.8 |
| 1d21b15 | **10.8, 14.4**, 9.3 | 28, **3,045**, 24 | 4.5, 4.0, 4.4 | 1.27 to 1.30, and 1.41 to 1.44 after a flush | 8.6 to 9.0 |

Each held both limits in one run of three. Memory and disk traffic fell, and CPU did not: its goal is 2.8.

With [a cheaper write side](426-the-write-side-stage-by-stage.md) (96b4da5), in turn in the same way, `--seed 41 --seconds 40 --idle 0` ([the main figures of each run](../bench/results/epyc/write-side.jsonl)):

| | scan p99, ms | batch p99, ms | CPU s per million | disk bytes per byte | peak memory, GiB |
| --- | --- | --- | --- | --- | --- |
| 54a231f | 9.6, 5.8, 8.8 | 21, 17, **53** | 3.8, 3.9, 3.6 | 1.46 to 1.47 | 16.3 to 16.4 |
| 96b4da5 | 5.6, 5.2, 6.3 | **137**, 13, **2,286** | **3.8, 3.2, 3.6** | 1.34 to 1.36, and 1.44 after a flush | 7.5 to 7.7 |

That held both limits in one run of three, and 54a231f in two. In its third run **the writers fell over 2 s behind** with cores to spare, as they did once with 1d21b15. That looks like a slow spell of the disk, but we did not record the disk.

Messy rows pay for the memory with CPU. In turn on the EPYC, `--messy --devices 5000 --rate 300000 --seconds 20 --idle 0 --seed 44`:

| | scan p99, ms | CPU s per million | fill, millions a second | peak memory, GiB |
| --- | --- | --- | --- | --- |
| 54a231f | **14.9, 12.6, 11.5** | 18.9, 17.6, 15.9 | 1.2, 1.8, 2.0 | 14.7 to 15.1 |
| 746bb40 | **13.9, 13.0, 12.9** | 20.9, 18.9, 18.5 | 1.5, 1.8, 2.0 | 3.7 to 3.8 |
| 54a231f, in turn with the next | **12.4, 11.8, 11.0** | 17.8, 16.2, 15.2 | 2.0, 2.1, 2.1 | 14.6 to 15.5 |
| 96b4da5 | **12.8, 12.5, 13.1** | 18.2, 18.2, 19.8 | 1.9, 2.0, 1.8 | 3.9 to 4.3 |

## A full server

The target has 2,000 tablets on each server, and more data than cache. Three runs of 71e54b1, before its last rebase, on the EPYC ([results](../bench/results/epyc/full-server.jsonl)):

```sh
tern bench fleet --many-tablets --cold --devices 67000 --seed 42 --steps 10000,300000,600000,1000000 --seconds 20 --idle 5
```

| readings a second | busy cores of 12 | scan p99, ms | batch p99, ms | f705270: scan p99 | f705270: batch p99 |
| --- | --- | --- | --- | --- | --- |
| 10,000 | 0.49, **0.53**, 0.47 | 6.2, 5.3, 6.0 | 9, 9, 7 | **10.8, 11.0, 11.9** | 16, 18, 15 |
| 300,000 | 4.0, 3.9, 3.4 | 6.8, 6.6, 5.8 | 11, 11, 10 | 8.7, 9.1, 8.6 | 12, 12, 11 |
| 600,000 | 6.5, 6.7, 6.1 | 7.5, 8.1, 7.0 | 13, 13, 12 | **14.0, 10.4, 10.1** | 22, 15, 16 |
| 1,000,000 | 9.6, 9.5, 9.5 | **11.3, 11.6, 12.5** | 30, 42, 44 | **22, 24, 26** | **60, 83, 63** |

Every rate was kept up with, and every answer was right. The limits held up to 600,000, and the goal is 1,000,000. The first step follows the fill, and has only 500 scans.
The two versions did not run in turn, and the newer one's load generator delays fewer of its own scans.
The fill took **2.8, 2.7 and 2.7** million readings a second, against a goal of 3; f705270 took 2.7 to 3.1. A reading took 30 bytes of memtable, and 8% of scanned rows came from there. Caches and memtables
held at most 20% of the data. With no writes a scan took **2.6 to 2.8** ms at p50 and **5.6 to 7.0** at p99, against goals of 2 and 5. The nodes peaked at 4.8 GiB, and f705270's at 3.5.
At 1,000,000 [the slowest scans wait for cores](410-what-the-slowest-cold-scans-wait-for.md).
In one run each of that version, the headline (30 s) had a scan p99 of 7.2 ms, a batch p99 of 20 and 3.7 CPU seconds per million. The messy command above had **12.7**, 13 and 18.3.

Three more runs, of 454f545, with `--seed 43 --steps 600000,1000000`, varied more. In the second, the machine's cores waited for their host over ten times as long as in the others.
After each came the headline, with `--seed 43 --seconds 30 --idle 2`.

| | first | second | third |
| --- | --- | --- | --- |
| 600,000: scan and batch p99, ms | 7.8, 13 | 9.5, 17 | **35, 63** |
| 1,000,000: the same | **10.3,** 19 | **18.9, 68** | 9.2, 16 |
| its busy cores | 8.7 | 9.8 | 8.4 |
| fill, millions a second | **2.66** | **2.76** | **2.86** |
| idle scan p50 and p99, ms | **2.2, 5.8** | **2.6, 6.5** | **2.2, 5.2** |
| the headline: scan and batch p99, ms | 4.4, 16 | 7.7, 21 | 4.5, 12 |
| its CPU s per million (the goal is 2.8) | **3.4** | **4.1** | **2.9** |
| its disk bytes per byte, after a flush | 1.44 | 1.44 | 1.44 |

So of six runs, the limits held in five at 600,000 and in one at 1,000,000. We do not know what the third run's first step waited for.

`tern bench recovery --seed 43` kills a server with 2,000 tablets and 20 GB in its log. The goal is 15 s. In turn, on the EPYC:

| | all serve after, s | survivors' CPU, s | their batch p99 meanwhile, ms |
| --- | --- | --- | --- |
| 54a231f (a third run was ended after 200 s) | **22.6, 24.1** | 238, 255 | 157, 150 |
| 812052b | **20.5, 15.5, 15.7** | 178, 159, 157 | 1,245, 105, 128 |

## The variants

One run each, with `tern bench fleet` and these flags, at full size and for 120 s: the release on the EPYC, and an earlier version on the Xeon.
The notes are of the EPYC.

| flags | readings a second | EPYC: scan, batch p99, ms | Xeon | also |
| --- | --- | --- | --- | --- |
| `--many-tablets --rate 1400000` | 1,400,000 | 7.9, 40 | 6.2, 18 | 6,000 tablets |
| `--many-devices --rate 1400000` | 1,400,000 | no scans, 15 | no scans, 13 | 26 bytes stored for each reading |
| `--cold --rate 500000` | 500,000 | 9.3, 11 | 7.6, 10 | |
| `--unbatched` | 100,000 | 3.8, **6.9** | 2.8, **5.5** | a lone write: 1.3 ms |
| `--api bigtable --rate 1000000` | 1,000,000 | **18**, 39 | 6.6, 16 | |
| `--messy --rate 390000` | 390,000 (66 MB) | **13**, 16 | **28, 58** | 34.8 bytes stored; zstd takes 37.5. **The debt grew.** |
| `--secure` | 2,000,000 | **23, 152** | 8.9, **152** | 4.7 CPU seconds a million |
| `--long --rate 150000 --devices 4000`, 256 MiB each of buffer and cache | 150,000 for 30 minutes | not run | **1,059, 676** | On the Xeon, files, debt, memory and disk levelled off. Its 3 cores and its disk were shared with other runs. |

On the Xeon, three had a worse run first ([results](../bench/results/variants-first-tries.jsonl)). While other work had the load generator's cores, the Bigtable API had a
scan p99 of 11.5 ms, and many devices at 2,000,000 a batch p99 of 121 ms. Messy had one of 1,580 ms, before [a fix](113-merges-and-the-disk.md).
A messy day takes 5 ms on an idle cluster there and on the EPYC, [mostly in the client's decoding](112-messy-scans.md).
The Xeon's messy run is from before [a row's key was kept only once](297-a-key-once-for-each-row.md).

With `--rate 1400000 --seconds 32 --idle 0 --disturb`, on the EPYC, in ms:

| | scan p99: calm, disturbed | batch p99: calm, disturbed | |
| --- | --- | --- | --- |
| `freeze-store` | 4.4, 5.5 | 12, 14 | the worst batch took 55 |
| `slow-disk` | 4.4, 5.9 | 12, 14 | the whole node was stopped nine tenths of the time |
| `kill-server` | 4.5, **52** | 11, **75** | of the other tablets, in the 1.8 s until the dead server's were back |
| `export` | 4.4, 5.5 | 12, 14 | 5.7 million rows a second were exported |

In those four calm halves the scans' p99.9 was 8.3, 6.9, **28** and 7.6, where three times the p99 is the goal. The batches' was 19, 14, 22 and 18.

Beside other users, with `--seed 7 --devices 4000 --rate 1400000 --seconds 16 --idle 0 --disturb`, at 21b38a7 on the EPYC, in three runs. Calm, the scans' p99 was 4.0 to 4.5 ms and the batches' 11.
The goal is twice that, and there are no classes of request yet.

| | scan p99, ms | batch p99, ms | the other user got |
| --- | --- | --- | --- |
| `drop-ranges` | 4.1, 4.6, 5.1 | 11, 13, 14 | 63 to 68 drops a second |
| `write-flood` | **18, 12, 10** | **57, 24,** 20 | 4.0 to 5.1 million readings a second |
| `flood` | **694, 984, 208** | **133, 145, 128** | 53 to 70 million rows a second, which is 62 to 67% of what an idle cluster gave |

`flood` does not yet show whose fault those waits are. Its readers share the load generator's process, which had 14.6 of its 16 cores busy, while the nodes had 7 of 12.

## What the fixes since 7b6468c cost

7b6468c and 67d4f50 ran in turn on a quiet EPYC, three times each. Every run is shown, and every answer was right. No difference is beyond the spread of the runs.

```sh
tern bench fleet --seed 62 --seconds 30 --idle 2
tern bench fleet --many-tablets --cold --devices 67000 --seed 62 --rate 600000 --seconds 20 --idle 2
```

| | headline, 7b6468c | headline, 67d4f50 | full server, 7b6468c | full server, 67d4f50 |
| --- | --- | --- | --- | --- |
| CPU seconds per million readings | 3.63, 3.58, 3.65 | 3.36, 3.48, 3.78 | 10.2, 10.4, 10.1 | 10.6, 10.2, 10.3 |
| batch p99, ms | 133, 12.9, 13.2 | 11.9, 12.3, 12.3 | 12.3, 13.4, 12.4 | 13.0, 12.3, 13.2 |
| scan p99, ms | 132, 4.9, 4.7 | 4.2, 4.6, 4.4 | 7.1, 7.8, 7.3 | 7.6, 6.9, 7.7 |
| fill, million readings a second | 4.4, 6.2, 6.9 | 6.8, 6.4, 5.4 | 2.6, 2.9, 2.8 | 2.9, 2.8, 2.9 |

An earlier set of the headline, with seed 61 and at 214e7ab, gave CPU seconds of 3.53, 3.16 and 3.23 against 3.19, 3.35 and 2.99, and a batch p99 of 12, 161 and 24 ms against 12, 13 and 11.

Since then each sync of a log is followed by that of [its high-water mark](bugs/508-b8-log-tail.md#a-high-water-mark), and more has been fixed. The headline ran again in turn, with seed 63.
Every run kept up with 2 million readings a second, and every answer was right. The medians are worse by 8% for CPU, by 0.7 ms for a batch and by a fifth for the fill, but the ranges overlap.
The limits on latency held in one run of 7b6468c and in two of 6b01aac. The host took about half a core in the third run of each.

| | 7b6468c | 6b01aac |
| --- | --- | --- |
| CPU seconds per million readings | 3.99, 3.20, 3.86 | 3.38, 4.28, 4.15 |
| batch p50, ms | 8.25, 7.28, 8.13 | 7.71, 8.86, 10.7 |
| batch p99, ms | 185, 13.4, 196 | 12.3, 21.3, 648 |
| scan p99, ms | 150, 4.5, 7.1 | 4.1, 7.6, 15.5 |
| fill, million readings a second | 4.2, 7.0, 6.2 | 5.9, 5.0, 4.8 |

A disk whose syncs are slow pays more: a write waits for two of them.

Later, a server began to remember [who wrote each row](bugs/612-b112-a-cancelled-write-lands-over-another-clients.md). Both benchmarks ran again in turn, with seed 64.
Every run kept up, and every answer was right. **The fixes now cost 14% more CPU at the headline,** by the medians, which is beyond the spread. The full server takes 8% more, where the ranges overlap.

| | headline, 7b6468c | headline, 495e9ad | full server, 7b6468c | full server, 495e9ad |
| --- | --- | --- | --- | --- |
| CPU seconds per million readings | 3.42, 3.36, 3.03 | 4.16, 3.63, 3.84 | 10.8, 10.3, 8.97 | 11.5, 10.5, 11.1 |
| batch p50, ms | 7.25, 7.33, 7.02 | 8.47, 7.91, 8.20 | 6.73, 7.25, 5.75 | 8.78, 7.36, 9.31 |
| batch p99, ms | 125, 100, 11.3 | 17.1, 12.2, 14.9 | 12.7, 27.2, 11.1 | 44.1, 13.1, 45.8 |
| scan p99, ms | 82.2, 4.69, 4.23 | 5.30, 4.33, 4.50 | 7.55, 13.6, 6.32 | 17.6, 7.09, 17.2 |
| the limits on latency held | no, no, yes | yes, yes, yes | yes, no, yes | no, yes, no |
| fill, million readings a second | 4.7, 6.5, 7.2 | 4.7, 5.6, 4.9 | not kept | not kept |

Recovery, a hot range and overload ran in turn at 44c7019, which is before that change. All kept to their limits, and every answer was right. The host was short of cores in the first run of 44c7019's recovery.

```sh
tern bench recovery --seed 43
tern bench hot-range --seed 43
tern bench overload --seed 43 --seconds 90 --calm 15 --released 20
```

| | 7b6468c | 44c7019 |
| --- | --- | --- |
| recovery: 2,000 tablets and 20 GB all serve after, s | 24.1, 16.7, 19.7 | 21.6, 16.4, 17.3 |
| hot range: worst wait of a write, ms | 23, 22, 29 | 34, 41, 34 |
| hot range: p99 of a write, ms | 11.9, 11.4, 11.3 | 19.8, 22.4, 13.8 |
| overload: most files in one read | 16, 14, 16 | 16, 17, 16 |
| overload: longest without an answer, ms | 399, 398, 401 | 401, 402, 404 |

Last, a write began to wait for [a third witness](bugs/508-b8-log-tail.md#a-third-witness-that-may-fail). The headline and the full server ran in turn with seed 65, at 722e816, which has all of the fixes.
Every run kept up, and every answer was right. By the medians, **a batch takes 2 ms longer,** and the headline takes 7% more CPU.

| | headline, 7b6468c | headline, 722e816 | full server, 7b6468c | full server, 722e816 |
| --- | --- | --- | --- | --- |
| CPU seconds per million readings | 3.70, 3.64, 3.38 | 4.47, 3.71, 3.90 | 11.1, 9.70, 11.4 | 12.2, 10.9, 10.7 |
| batch p50, ms | 7.54, 8.20, 7.25 | 10.8, 9.42, 9.57 | 6.83, 6.17, 7.11 | 9.60, 8.73, 8.54 |
| batch p99, ms | 40.3, 17.5, 12.1 | 33.4, 29.9, 16.3 | 13.2, 11.7, 13.9 | 18.0, 15.7, 15.2 |
| scan p99, ms | 34.4, 7.38, 4.40 | 9.43, 4.29, 4.76 | 7.80, 6.70, 8.38 | 8.78, 7.65, 7.54 |
| the limits on latency held | no, yes, yes | yes, yes, yes | yes, yes, yes | yes, yes, yes |
| fill, million readings a second | 4.3, 5.5, 6.7 | 4.1, 5.5, 5.2 | 2.7, 2.9, 2.7 | 2.3, 2.6, 2.6 |

Then a log came to gather wide batches for longer, and to ask for [a witness in a fourth domain](bugs/508-b8-log-tail.md). The headline ran in turn with seed 66, at a8f2906, which lacks the repairs that reviews led to.
Every run kept up, and every answer was right. The host was busy at first and then grew quiet, which favours the later version. So these runs show no cost, and no gain either.

| | a1a94e4 | a8f2906 |
| --- | --- | --- |
| CPU seconds per million readings | 4.48, 4.47, 4.21 | 4.26, 4.04, 3.98 |
| batch p50, ms | 31.4, 11.7, 10.3 | 13.2, 10.0, 9.56 |
| batch p99, ms | 434, 71.4, 210 | 58.0, 30.6, 17.0 |
| scan p99, ms | 24.8, 16.1, 8.08 | 15.0, 8.42, 5.32 |
| the limits on latency held | no, no, no | no, yes, yes |
| cores taken by the host | 3.55, 1.06, 0.14 | 2.52, 0.66, 0.06 |

All these runs use the native client. What the fixes cost the gateway and administration is described in the [journal](bugs/README.md). Only B40's cost was measured there, in single runs.
