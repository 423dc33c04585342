# A second site applies the net effect of each window of the stream

## Problem

A lost site meant a cold start from a bucket. The change stream (entry 1360) can feed a live copy, but only with care:

- **A change cannot be applied twice.** With a limit of two versions and a cell at 1, "put 3, delete 3, put 4" leaves 4 and 1. Repeated, it leaves only 4. A follower that is killed repeats something.
- **Drops and changes of families** are ordered with a row's writes at the source, and must be so at the copy.
- **Kafka's offsets** are rows of another table, and must never be ahead of the slowest partition.

[The design](../docs/design/replicas.md) has the result.

## Options

**What feeds the copy.** A standby on the off-site copy needs a new kind of tablet, and is 30 s late. A consumer of the stream needs only an ordinary table that refuses other writers (chosen).

**Repeats.** A stamp in every row would let a tablet skip what it has had, but cells have no sequence numbers, and it costs a read for each write. Net effects cost a hash table over each window (chosen).

**The fence.** The bridges' fence refuses a write if another sender has written its rows since. That stops no write to other rows, no drop, and nothing after a promotion. A number in the table's definition, which tablets check, does all three, and also refuses ordinary writers and closes a source (chosen).
Its price is that each turn of a follower, and a promotion, commits every tablet's row. That has been tried only with up to 2,000 tablets.

**Where progress is kept.** In the replica's own rows it would need no master, but backups would carry it, and a promotion could not read it atomically. In the table's record it would be sent to every node twice a second. So it has a record of its own, which is written in one transaction with the table's.

**Drops.** To make each a window by itself takes two checkpoints for each, and a list of 5,000 prefixes is 5,000 drops. To cut the rows that are written afterwards out of the range takes a drop for each gap.
Leaving out the writes that a later drop takes lets all of a window's drops come first, in one call (chosen). A row then skips states, but has none that the source's never had.

**Changes of families.**

| | |
| --- | --- |
| Apply them when they are seen. | A follower that is behind puts an earlier family's cells into a later one of its name. |
| Loosen early, and tighten late. | It loses nothing, but keeps versions for good that the source had expired. |
| Stop for a person, or copy again. | That costs the standby for as long as a copy takes. It is kept only for seeding. |
| Have each alteration wait for a round. | A stalled stream would stop alterations, and writes would have to wait too. |
| Name the table's version in each change (chosen). | It costs a byte for each log record, and a format. The follower passes later versions over, and goes back for them. |

**Seeding.** A restore of an off-site point is far quicker for a large table, but needs a bucket that both sites reach. A scan needs nothing (chosen). At the 1.4 million readings a second of the runs below, one follower cannot copy 900 TB within a usual retention. That gap is open.

**Offsets.** Following `TABLE.kafka-offsets` as a second stream would need an order between two streams. Reading the offsets, then having a round completed, and storing them once that has been applied needs none (chosen). A bridge repeats up to about 7 s of messages after an unplanned failover.

**Consistency tokens.** If the source knew nothing of its followers, it would call every token consistent, and `WaitForReplication` would return at once. So followers report to it. One that is gone for good holds its tokens up until the retention has passed.

## Choice

All of the above. The follower keeps no state, and any failure begins a new turn from what is stored. So there is one path of recovery, which every start tests.

## Cost

`test/replicabench` has two clusters of three servers, and a follower whose connections to the source are delayed by 50 ms there and back, with no loss. The last reading of each batch is timed from its acknowledgement until the second site returns it. At the end every reading is checked there.
All these runs had 12 cores for both sites, the follower and the writers, on a busy machine with one disk. So they are no figures for the manual.

| readings a second: asked, and written | seconds | tablets | lag p50; p99, s | from `tern promote` to the first write, s | seeding |
| --- | --- | --- | --- | --- | --- |
| 500,000; 499,000 | 10 | 48 | 0.92; 1.51 | 0.13 | 2 million in 2.4 s |
| 500,000; 499,000 | 15 | 48 | 0.78; 1.34 | 0.14 | 5 million in 3.3 s |
| 500,000; 498,000 | 15 | 48 | 0.85; 1.43 | 1.42, planned | 5 million in 3.2 s |
| 500,000; **407,000** | 15 | 48 | 0.93; **2.75** | 0.10 | 5 million in 3.3 s |
| 1,200,000; 1,018,000 | 10 | 2,000 | 2.66; 3.67 | 1.82, planned | 20 million in 14.9 s |

The goals were a p99 of 3 s at 500,000, and 5 s. Most of the lag is the stream's round of a second. Why the writers fell behind in the fourth run was not found out.

## Tests

- `TestANetEffectLeavesWhatItsChangesDoHoweverOftenItIsApplied` compares 3,000 random windows with a table that forgets expired versions at once.
- `TestReplicaSchedules` runs two clusters, each with the faults of `TestSchedules`, and two followers that are killed, paused and cut off, often just as they send a call. Its model is the source: each row has one writer, who reads it after every change. It passed 121 seeds. It needed over 200 to catch a goal that was stored too early, so that has a staged test.
- `test/sim/replica_cases_test.go` stages each repeated step, seeding, and each refusal. Four bugs are planted.

## Wrong guesses

- That a pass could run to the latest round before each change of families. With k changes in a backlog it read the backlog k times, and in the simulation a follower never caught up. The source now notes a stamp soon after each version, at which a pass may end.
- That a window which is too large can be shortened by quarters. One large batch took the span down to a microsecond, and it needed twenty windows to grow back. It is now cut at the median of the batches that were read.
- That every alteration stores the record that it was given. One that drops a family copies three fields of it, and so lost the history of definitions. The random test found that, and the follower now also compares the families at each goal.
- That a follower is known to the source once it has reported. Its first report had no place in the stream, and so counted as behind the retention: a token was consistent with nothing copied. The test on real processes found that.
- That a client could last as long as its follower. It rightly refuses a cluster that has been replaced, and so a source that was made again gave only warnings, for ever. Each turn now connects anew.
- That the stamp up to which a replica is complete is a time. Stamps skip up to 20 s ahead when the masters restart, so a promotion could understate its loss. The source now tells when the watermark's round began.
- That a read-only source has stopped changing. Its families could still be dropped after a planned failover.
