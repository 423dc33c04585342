# Flushes are not paced

## Problem

Since [flushes were paced](1440-flushes-make-way-for-the-log.md), the main job's batches had a p99 of up to 1,587 ms ([1560](1560-record-of-the-rise-in-cpu-and-of-quiet-runs.md)).
We ran `tern bench fleet --seed 71 --idle 0` on quiet virtual machines with 32 EPYC cores, and read the device's counters and the nodes' commits every second. The trials ended after the steady phase, so only their scans were checked.

**The disk has two states,** each of which lasts for seconds or tens of seconds. In one it takes 650 MiB a second and more, and a commit takes 2 to 3 ms whatever else is written. In the other it takes about 400, and seems to serve one request at a time.
A commit then takes 5 ms with only the logs' 177 MiB a second. So there is room for the flushes, which need 100 on average.

But a commit goes to the device five times in turn: the bytes, the inode, a flush, the mark and another flush. Each time it found up to 6 MiB of sorted files ahead of it, from three nodes.
Commits then took 24 to 32 ms. The writers have 32 ms of traffic in flight, so they fell behind. One flush of 30 MB was enough for a batch of 187 ms.

Read afresh, the pacing cannot stall writes, since it ends at 13/16 of the memory, at 9/8 of the log, and after 3 s. **But it makes for those thresholds just when the disk is slow, and there every flush goes flat out.** In the worst seconds of paced runs the disk wrote 400 MiB, of which the logs had a third or less.

## Options

On the real disk, in turn. A run in *italics* never met the slow state. Times are in ms.

| | seconds | batch p99 | scan p99 | CPU s per million |
| --- | --- | --- | --- | --- |
| paced | 15 | 2,748; 1,099; 1,819 | 12.5; 14.7; 5.6 | 5.4; 4.6; 3.8 |
| **not paced** | 15 | 129; *23*; 126 | 5.7; *5.0*; 4.9 | 3.7; *3.8*; 3.1 |
| paced; not paced, both with no discards | 15 | 347; 244 | 6.2; 5.5 | 4.0; 3.2 |
| **not paced** | 25 | 601 | 4.8 | 3.6 |
| not paced, and pieces of 512 KiB wait for a lull | 25 | 58; 70; 175 | 7.9; 5.9; 5.7 | 3.9; 3.6; 3.5 |
| the same with 256 KiB | 25 | 108; *24* | 16; *5.1* | 3.7; *3.8* |
| paced, and 512 KiB wait | 25 | 441 | 74 | 4.3 |
| 512 KiB wait, not paced, with shorter gathering in some seconds (below) | 15 | *236* | *45* | *4.1* |
| that with one piece at a time | 15 | *38* | *13* | *3.9* |

To *wait for a lull* is [a patch](1590-pieces-wait-for-a-lull.patch): a storage node gives its device a piece when no log is committing, or after four times as long as the last piece took.
With the wait, the slow state carried the logs and 180 MiB a second of files, with commits of 8 to 10 ms. Most such seconds had a worst batch of 45 to 90 ms.

The slow state cannot be had at will, so the options were first sifted in a model of the writers, the logs and a device that serves 450 MB a second in order of arrival. It is only a model, with one seed.

| each node gives the device | batch p99 | a file of 30 MB takes |
| --- | --- | --- |
| no files | 21 | |
| 2 pieces of 1 MiB, as before | 361 | 252 |
| the same, from a flush of 25 MB a second; of 15 | 127; 39 | 1,188; 1,980 |
| the same, with commits of 64 KiB and not 256 | 342 | 248 |
| 1 piece of 256 KiB; of 128 | 191; 26 | 439; 546 |
| 1 piece of 1 MiB, and rests three times as long as that took | 30 | 612 |
| 2 of 1 MiB; 512 KiB; 256 KiB, which wait for a lull | 35; 29; 25 | 460; 471; 506 |
| those three on a device of 350 MB a second | 373; 38; 28 | 861; 1,103; 1,151 |

- **A slower pace** would not finish the first wave of flushes, in which all tablets are due at once.
- **Tiny pieces, or fixed rests,** cost a recovery its speed even when no log is written.
- **Commits of 128 KiB while the disk is slow** took 6 to 10 ms off the model's p99, with some sizes of piece. The two real runs that were to show it never met the slow state. Not kept.

### The wait lost its last comparison

These are whole runs of 15 s, in turn, with every answer right. The host was contended.

| | paced (cae5fac8) | not paced, with the wait |
| --- | --- | --- |
| stolen cores | 0.24; 0.24; 0.02 | 0.87; 0.24; 0.29 |
| a commit's mean | 3.7; 4.5; 4.8 | 9.1; 6.3; 6.2 |
| batch p99 | 1,419; 391; 296 | 2,572; 550; 838 |
| scan p99 | 29; 10; 6.0 | 24; 12; 15 |
| CPU s per million | 4.6; 4.4; 4.0 | 4.3; 4.3; 4.4 |

The first wave of flushes begins late in the benchmark's fill. Whatever slows flushes, pacing or the wait, leaves more of that wave to the steady phase, where it runs flat out once the disk is quick.
In traced runs the nodes then took 11 of their 12 cores for up to three seconds. Scans missed their goal in six of ten runs with the wait, and in none of five with neither.

## Choice

Neither. The pacing is deleted, with `pacing.TestAFlushIsSpreadAndRestsOnlyWhileItHasTime`: it lost all four pairs. So flushes are again as at 5206ee07.
The wait does shorten commits beside a flush, but needs flushes that also yield cores. That was not tried, nor were runs long enough to forget the fill.

## Cost

**Batches still miss their goal whenever a flush meets the slow state,** and that is ours to mend. The 15 s of the benchmark flatter the choice, since they have few flushes.

Other work was run only with the wait, twice each, in turn:

| | paced | not paced, with the wait |
| --- | --- | --- |
| `fleet --messy --api bigtable --devices 2500 --rate 500000`, with buffers and logs of 320 MiB: scan p99 | 21, 13 | 16, 13 |
| its batch p99 | 39, 37 | 37, 35 |
| `recovery --log-bytes 3GB --tablets 500`: all serving, s | 2.9, 2.9 | 2.7, 2.7 |
| its bystanders' batch p99 | 41, 40 | 25, 32 |

## Wrong guesses

- That nothing in Tern could help in a slow spell ([307](307-when-the-disk-stands-still.md)). These spells left twice what the logs need.
- That discards bring the slow state on. It came without any.
- That the pacing helped the scans of messy rows. Two pairs of runs show no such thing.
- That the model's gain would carry over. It has no cores, and no wave of flushes.
