# Kafka's offsets are kept with the table

## Problem

A consumer group's offsets lived in Kafka, which a restore or a failover does not take back. With `--group` the bridge skipped all since the copy. Without, the
default group had a new name, so it read the topic again and brought erased rows back (B630). Offsets were committed once a second, so a killed bridge could undo a delete (B631).

A copy is no single instant. Its tablets are flushed or shipped at different moments, so an offset that is copied like a row can be later than another tablet's rows.

## Options

| where | for | against |
| --- | --- | --- |
| A reserved row or family of the table | It goes wherever the table goes. | Every scan, count, export, drop and age limit must skip it, and it is still later than other tablets. |
| An offset in each row | It is exact, and could end repeats altogether. | It adds to each reading's 8 bytes. A deleted row loses it, which is the case that matters. |
| etcd, through the leader | It is easy to read before a copy, and goes with the table. | 20 bridges of 50 rounds a second are 1,000 transactions a second beside the leases. Ingest would wait for elections. |
| Kafka after each round, and etcd ten times a second | It is light. | There are two truths. If a cluster's folders are put back from snapshots, Kafka's still names the same table and is ahead. |
| No offsets: seek to the copy's time | Nothing is stored. | A message's time is its producer's, and a bridge may be hours behind. It can skip. |
| A companion table, copied like any other | It is one row write a round. | A backup has one table. In a point it is later than some tablets. |
| **A companion table, which the leader reads before the copy begins** | The same, and the fence covers it. | The master needs a client. Users see one more table. |

The rates are arithmetic. Only the last option was built.

## Choice

- A round writes its rows, its letters and then its offsets, all behind the fence, and only then counts its messages.
- The leader reads the offsets before a backup's flush or a point's round, and puts them in the copy's `schema.Table`. Every kind of restore copies that definition, so none writes a row. `copy-out` has them in its manifest.
- Rows of the companion name a cluster and a table ID. So a point's own, too late copy of the companion counts for nothing, and nor do the rows of a dropped table.
- The default group is stored with no name. A restored offset also serves a new group with the same mapping, since a table that is restored beside its source cannot share the source's `--group`.
- Kafka gets the offsets ten times a second, for tools. Its offset counts only if it has no metadata, which is an operator's move, or at the upgrade.
- `Offsets.Coverage` tells three tables apart that have no offset: an upgraded one takes Kafka's, a new one starts at the start, and one from an old copy refuses, since either choice may be wrong.

A second site can read `Client.KafkaOffsets` at the source, wait until every partition of the stream has passed that moment, and write them to its own companion. A bridge that
counts rows in its window need only pass lower `Batch.Ends`.

`kafka/inherited.go` and `bridge/stored.go` are deleted. They compared a table with the messages before an offset of 0.1.0. Such an offset now needs `--trust-offsets` once.

### What is left

[The check](1210-the-check-of-kafkas-offsets.md) has since ended the last two of these.

- A killed bridge's last round is written again. The fence cannot end that: `late.History` lasts 15 s, and its refusal does not say whether the first write landed. To write only the absent cells would bring back deleted ones,
  and to set the round aside as letters would hold back sound readings after every crash. This is B403's argument.
- A message that is written while a copy is being taken comes again after a restore, even if its row was deleted before the copy ended.
- By reading: a frozen bridge may commit between its successor's read of the offset and its write of the start. A copy that reads the offsets in those milliseconds has the later one, while the successor repeats that round.
  If the round has a draft and its correction, and the copy falls between the two, the draft stays.
- `tern accept-loss` gives up rows and leaves the offsets. The operator must move the group back.

## Wrong guesses

- That committing behind the fence is enough. A predecessor may commit Y after its successor has read X. The successor then rewrites drafts from X, is killed, and a third begins at Y, past their corrections. So a tenure begins by writing X.
- That an offset's key is its group, topic and partition. Two Kafka clusters may feed one table from topics of one name, so the key has the topic's ID.
- That a tenure with no offset has nothing to confirm. Its start must be fenced too, so it commits -1 to Kafka.
- The simulation's first run hung for its four minutes. The mapping samples the table's columns under a `sync.Once`, which stops a fake clock. The test's mapping keeps the case of names, and samples nothing.

## Tests

`sim.TestEveryCopyHasKafkaOffsetsNoLaterThanItsRows` runs a real bridge on a model topic under faults, and makes a table of its copies in all four ways. `kafka.TestABridgeBeginsWhereItsTableEnds` checks the choice of a start against a model.

These tested the deleted comparison: `TestBugAnOffsetThatNamesNoTopicCountsOnlyIfTheTableBearsItOut`, `TestBugAnOffsetCountsThoughItsMessagesAreSupersededOrBad`, `TestBugOnlyStoredCellsProveAnOffset` and
`TestBugABrokersFailureSaysNothingAgainstAnOffset`. They guarded against believing a wrong offset. `kafka.TestWhereABridgeBeginsInSpecialCases` shows that none without a topic ID is believed now.
