# The main job at 2 and at 3 million readings a second

The goal was 3 million a second on 12 cores, at 2.5 CPU seconds per million. **It is missed.**

## At 2 million

`tern bench fleet --seed 71 --idle 0 --seconds 15`, in turn, on a virtual machine with 32 EPYC cores that ran nothing else. Every run carried its rate, and every answer was right. The later commit has other work on reads and writes too.

| | 8f7372ed | 9de1f726 |
| --- | --- | --- |
| scan p50, ms | 1.7, 1.8, 1.9 | 2.1, 2.1, 2.1 |
| scan p99 | **48, 44, 47** | 7.4, 8.5, 9.9 |
| batch p50 | 13, 14, 14 | 14, 15, 17 |
| batch p99 | **175, 186, 89** | 29, **51, 160** |
| syncs: mean, and the bound of their p99 | | 2.9 and 7.5, 3.8 and 25, 5.3 and 50 |
| CPU seconds per million | 3.7, 3.9, 4.1 | **4.3, 4.3, 4.3** |
| the generator's cores | 7.9, 8.3, 8.4 | 9.3, 9.0, 8.9 |
| the fill, s | 29, 25, 21 | 20, 22, 22 |
| stolen cores | 0.01, 0.11, 0.27 | 0.11, 0.08, 0.06 |

- Scans hold their goal again. Batches held theirs in one run, and follow the syncs. These runs do not say whether the disk or our files made those slow.
- **The CPU for a reading rose by about 8%, and that was not traced.** The whole runs, with their fills, took 5% less. A run between the two commits, before flushes were paced, took 4.0.
- The generator's rise may be because its checks no longer stay with one core's cache.

## At 3 million

These are single runs of 15 s or more, on a quiet machine with 32 EPYC cores, with the first half of [B950](bugs/2950-b950-the-generator-made-its-first-scans-late.md)'s fix and before flushes were paced.

| offered | carried | scan p99, ms | batch p99, ms | CPU s per million |
| --- | --- | --- | --- | --- |
| 2 million | 2.0 | 7.8 | **206** | 4.0 |
| 3 million, with the trials below in turn | **2.6** | **65** | **6,091** | 3.7 |
| 3 million, with three of them, and profiled | **2.3** | **17** | **3,922** | 4.1 |

## Where the CPU goes

A profile of the nodes on the quiet machine, offered 3 million a second and with the first three trials below, in µs for a reading and its 400th of a scan. The shares are scaled to 3.7. The floors are reasoned, at 5 GB a second for each pass over the bytes and 10 µs for a message.

| stage | now | floor | the floor is |
| --- | --- | --- | --- |
| scan: find, open and cut the blocks | 0.83 | 0.15 | no cell copied |
| answers: checksums and sockets | 0.27 | 0.10 | three passes |
| fence checks, at both ends | 0.26 | 0.05 | one round in each ms |
| write: decode, check, route, remember, apply | 0.70 | 0.20 | one decoding and one copy |
| sort, pack, merge, flush | 0.45 | 0.20 | one encoding |
| log: three copies, sent, written and synced | 0.31 | 0.10 | 30 bytes, twelve passes |
| scheduler | 0.40 | 0.10 | |
| other | 0.48 | 0.10 | |
| **all** | **3.7** | **1.0** | |

No function has over 3.5%, but for the kernel's waking of threads. With almost no scans, 2 million readings a second cost 1.9, so a scan costs about 0.7 ms with all that it causes.

Two other limits come before the nodes' cores:

- **The disk.** Three copies of the log are 265 MiB a second at 3 million, and in the long run flushes add half as much. This machine's one disk gives between 170 and 490 ([1440](1440-flushes-make-way-for-the-log.md)).
- **The generator** took 12.2 of its 16 cores at 2.6 million. Two fifths of that is checking answers, and a quarter is the client turning blocks into rows.

## Trials

One run, offered 3 million, in which the trials took turns every 240 ms. It carried 2.6 million. The figure is the servers' and storage nodes' cores, over the cheaper three quarters of 24 turns each.
The writers were behind, so a trial could change the rate too, and chance is about 0.3.

| trial | cores | |
| --- | --- | --- |
| unchanged | 9.47 | |
| packing and bulk work never poll | 9.45 | |
| the gate yields only when half of its cores are taken | 9.45 | |
| commits of up to 1 MiB | 8.98 | not kept: see 1440 |
| those three | 8.70 | |
| no mark (unsafe) | 9.80 | |
| no fence check (unsafe) | 8.66 | a third as many scans over 8 ms |

- **Yields** are now made only when cores may be short: always with up to five, and otherwise when half are taken. Each one woke a thread, and nearly every request made one. The gain is between nothing and 3%.
- **The fence check** is the largest single cost, and most of a slow scan's time at the server. One round in each ms would save about 5%, but add 0.7 ms to a scan of 2.
  At this rate a server has four or five scans in flight, so it cannot tell the load from a few callers who wait for each answer, and they would lose a third of their speed. Not built.
- **Pacing the packing** was not built. It is a tenth of the CPU, and cannot wait long, since scans of unpacked cells cost more.
- **Rows in the client** without a copy of each cell took 45 to 74 ns in eight runs of `BenchmarkClient/scan` on a busy machine, against 48 to 81. That shows no gain, so it was not kept.
