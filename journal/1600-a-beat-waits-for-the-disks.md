# A beat waits for the disks

## Problem

Sixty servers on 20 cores carried 1.55 to 1.71 of 2 million readings a second, and seemed to leave a third of the cores idle. `$S` is as in [1342](1342-record-of-the-new-relays-on-32-cores.md), on a virtual machine with 32 EPYC cores.

**What waits is the workload.** It has 64 batches in flight, so it carries 2 million only if a batch takes 32 ms on average. With `--in-flight 16`, which is 256, one run carried 1.97 million, at about 100 ms a batch.
A batch takes a little over two beats: it waits for most of one, rides the next, and needs both groups. So a beat must last under 14 ms. These are the medians of a build that timed each delivery, in ms:

| carried | the wait for a beat | the owner | the other owners | the disks | of which the commit | the receipt | a beat | a batch, from its call |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.96 million | 18.9 | 2.9 | 3.4 | 10.7 | 3.7 | 0.7 | 20.1 | 59 |
| 1.49 | 14.0 | 2.5 | 2.8 | 6.9 | 2.8 | 0.6 | 16.4 | 37 |
| 1.84, files in memory | 11.4 | 2.4 | 2.3 | 4.6 | 0.3 | 0.6 | 13.3 | 30 |

A beat was over after 20 ms whatever its owners were doing, and a tenth to a half of the beats reached that. The next then left with the first few owners to be free, and the rest waited for all of it.
Every batch has rows for every owner, so it paid for a third beat.

## Options

One build changed its rules every 2 s, so that all met the same noise. Each figure is millions a second, against today's rules in the same run.

| | what it gained by itself |
| --- | --- |
| **A beat may last longer** (100 ms in the trial) | 1.30 to 1.42, and 1.49 to 1.64. A batch's p90 fell from 71 to 61, and from 61 to 51. |
| With that, parcels wait 6 ms for the next owner's, and not 2 | 1.42 to 1.45, in one run: within the noise. A stalled owner would cost the others more. |
| Beats that overlap ([1481](1481-beats-do-not-overlap.md)) | 0.96 to 0.93; in memory 1.84 to 1.79; with longer beats 1.42 to 1.24. Witnesses are asked three to nine times as often. |
| An owner that missed a beat is called as soon as it is free (C of 1342) | 1.32 to 1.26. Each such record travels alone, so the storage nodes get ten times the calls. |
| All of Go's processors for every server | 0.96 to 1.06, 1.84 to 1.74, and with longer beats 1.64 to 1.62. A batch's p99 was lower in two of those three. |
| Bulk work does not yield its core | 1.32 to 1.31 |

## Choice

The first, but only once most of a beat's owners have brought their records, and for as long as the relay waits for the disks anyway: 70 ms in all.
If it were unconditional, a stalled owner that is alone in a beat, or background deliveries that their owners keep waiting, would hold up everybody for that long.
`sim.TestOwnersKeepToOneBeatWhileTheDisksAreSlow` has two owners, which were apart in nine beats of ten, and now are in none.

`$S --seed 71 --rate 2000000 --seconds 20`, in turn. Every answer was right. The host grew quieter from run to run, which favours the later of each pair, so the trials above are the better measure of the gain.

| | before | after | goal |
| --- | --- | --- | --- |
| the cores' wait for the host's, s | 20, 3.8, 0.4 | 7.0, 0.8, 0.3 | |
| carried, millions a second | 0.80, 1.18, 1.60 | **1.24, 1.70, 1.83** | 2 |
| batch p99, from when it was due | 14,049, 9,511, 4,440 | **8,921, 3,385, 1,889** | 50 |
| scan p99 | 50, 30, 17 | **26, 14, 15** | 10 |
| the servers' and storage nodes' cores | 14.3, 14.2, 14.0 | 14.4, 13.9, 13.7 | |

**The goal is still missed.** What is left of a beat is 30 owners that each want a core for a millisecond at the same moment, and three nodes that each sync twice on the one disk that all 40 share.

## Wrong guesses

- **That a third of the cores were idle.** The benchmark's figure leaves out the masters. In one profile, on a busy host and at 0.77 million, the servers and storage nodes had 13.6 cores, the three masters 1.7 and the kernel's threads 0.6. So about 4 were idle.
  Of the servers' 9.8, writes to the tablets were 1.4 and scans 1.3. About 0.8 was in one system call, which a smaller run showed to be the first touch of a growing heap.
- That owners which send their own records were the cause. In four runs of seven hardly any did, and in the worst a tenth of the deliveries went that way.
- That the wait for a slow third copy was. A witness was asked once in 20 to 190 deliveries.
- That the client's windows stayed small. A share left the client 1.6 ms after its batch began, at the median.
