# The check of the off-site copy's targets

[967](967-record-of-the-off-site-copy.md) had runs of 40 s. These are longer, but on a machine that others crowded. The bucket is versitygw, in memory, with 30 ms added.
Every command begins `go test ./test/offsitebench -run - -benchtime 1x -timeout 0 -v`. `LONG` stands for
`-fleet '--long --expiry 60 --devices 3000 --idle 0' -server-flags '--log-bytes 256MiB --cache-bytes 512MiB'`.

| target | measured | verdict | command |
| --- | --- | --- | --- |
| a million readings a second for 30 minutes: under 60 s old, or 15 s if asked | 588,000 a second, and up to **216 s** old, on crowded cores. With cores to spare, 6.6 s in a run of 190 s. | missed in the only full run | `-bench Fleet/5s LONG` |
| p99 within 10% | scans **+136%**, batches **+40%** | missed | `-bench 'Fleet/(none\|5s)' -rate 700000 -seconds 15 -fleet '--seed 71 --devices 1500 --idle 0' -server-flags '--log-bytes 256MiB'` |
| the bucket hangs for 30 minutes: throughput within 3%, and no more log | 199,998 of 200,000 readings a second, and at most 740 MB of log on a storage node | met at a fifth of the rate | `-bench Fleet/hung -rate 200000 LONG` |
| 120,000 full tablets serve within 120 s | 50 s, or 61 s with logs, in 967. Not repeated. | met, with forged rows | `-bench FullRows -servers 6` |
| 2 and 20 GB restore within 20% | 1 GB: 2.5, 2.6, 2.9 s. 10 GB: 2.1, 2.5, 2.8 s. The medians differ by 7%. | met at half the sizes | `-bench TableSize -megabytes 1000,10000 -server-flags '--cache-bytes 256MiB'` |

Four copies of 20 GB fitted neither the free disk nor the free memory. The run of 10 GB had six cores, and all its data in memory.

## The age

The nodes, the bucket and the load generator shared eight cores with other work, under a load average of 45 to 250 on 32. Every answer was right.

| minutes | readings a second | each minute's greatest age, s | the bucket, GB |
| --- | --- | --- | --- |
| 1 to 5 | about 300,000 | 21 to 43 | 0.5 to 1.1 |
| 6 to 13, while the generator made up its arrears | about 1,400,000, flat out | 26, rising to 186 | rising to 11.7 |
| 14 to 17 | about 300,000 | 216, falling to 44 | falling to 0.8 |
| 18 to 30 | 100,000 to 900,000 | 15 to 60 | 0.3 to 1.3 |

**A copy that falls behind gets no points until the load eases.** The leader logged that a server's log "was trimmed before it was uploaded". A server reads, compresses and uploads one chunk of its log at a time, as bulk work.
If that is slower than its writes, trims pass it, since it holds none back. Nothing is collected meanwhile, because a pass needs a fresh point. It recovered by itself.
The logs had a quarter of their default size, which makes trims come sooner. All of a server's bulk work waited only 142 to 176 s for its turns in 22 minutes, so pacing is at most a part of the cause.
Uploading one chunk while the next is read is the thing to try.

With the nodes on eight cores of their own and their data in memory, runs of 45 s stayed within 5.9 s at a million readings a second, and 8.4 s at two million. One of 190 s carried 999,900 a second within 6.6 s, and its bucket levelled off at 3.3 GB.
Their tails were long: in the last, p99 was 122 ms for a scan and 87 for a batch. They were not run without a copy.
The default of a point in 30 s has run only for 40 s.

No leak showed. Memory, disk, merging debt and files per read levelled off. A server had at most 1.8 GB and about 190 open files.

## The bucket that hangs

This run shared those crowded cores, and so had a lower rate. There was no such run without a copy. The log is within 1% of the 734 MB that 967 saw without one, and under the 786 MB of the run above.
Every answer was right, and the age rose with the clock to 1,805 s. The rate is a mean: writers were up to 65 s behind, and caught up.

The benchmark found that memory and debt levelled off, but not disk or files per read. Both were higher in the last seven minutes, when the cores were free, and flat there: at most 2.6 GB, and 31 files.
The run above had at most 6 files. Why was not looked into.

## The tails

Three runs of each, in turn. The nodes had eight cores, and the bucket and the generator four others. Tests ran on six of the eight, so the figures are rough.

| | scan p99, ms | batch p99, ms | CPU s per million |
| --- | --- | --- | --- |
| no copy | 11.3, 6.1, 6.4 | 28.5, 18.1, 18.7 | 4.07, 3.85, 3.96 |
| a point every 5 s | 20.7, 15.0, 14.8 | 30.6, 24.1, 26.1 | 4.46, 4.55, 4.15 |
| the same, with [pauses in the checksum](1025-pauses-in-the-checksum.patch) | 13.3, 20.4, 13.0 | 23.2, 33.3, 24.9 | 4.47, 4.57, 4.58 |

The cause was not found. The copy costs 13% more CPU. Three guesses did not explain the tails:

- That the log's read-back is not paced. It is bulk work already, as are the files.
- That the bucket took the nodes' cores, as it did in 967. Here it had others.
- That the MD5 of an upload, up to 8 MiB without a pause, holds a core. Pauses gained nothing beyond the noise, and were not kept.

## The fix of B194

A reader who wrote none of [it](bugs/694-b194-a-round-stays-one-answer-behind.md) found no fault. It changes only when the leader looks at the answers, and which failure it names.
A point still needs parts of its own round that cover every key of the tables, which are read after the parts. The age still counts from before the first order.
So no point can lack a write through it, and no age understate. Its test and two near it passed 30 times under the race detector. Without the fix its test failed three times of three.
Tables that are made faster than the servers answer still put a point off, so its line stays in the known issues.

## The other requirements

| requirement | shown by |
| --- | --- |
| The five promises | The tests that [the guarantees](../docs/design/guarantees.md#the-off-site-copy) name. The third needs spare cores too, as above. |
| A restored cluster has the tables, rules, tokens and settings, and takes writes | `TestARestoredClusterHasAllThatTheOldOneHad`, `TestInitFoundsASecureClusterFromAnOffsiteCopy` |
| An old point does not expire on arrival | `TestTheTimeSinceAPointCountsAsAnOutage` |
| The copy does not grow for ever, and two sites spare each other | The run above, `TestAnOldSiteThatWakesKeepsWhatANewOneHasPinned` |
| Going back in time, and daily points | `TestATableIsRestoredAsItWasBeforeAMistake`, `TestTheCopyKeepsItsHistoryAndItsDailyPointAndNoMore` |
| A runbook, run as written | `TestTheOffsiteRunbook` |
| Planted bugs, and a second reader | [983](983-the-check-of-the-offsite-copy.md) |

Still absent: partial points, a command that reads the copy through, a pause of the leader at every step, and a way to give up a lost log ([B198](bugs/698-b198-a-lost-offsite-log-cannot-be-given-up.md)).
