# A change stream is the logs, published into a hidden table

## Problem

Nothing could react to a write, and so there could be no live second site. A log record had no commit time and named no tablet. Drops of rows were in no log. Neighbouring tablets are dealt to different servers, so any wide range of keys is in all 600 logs.

This entry has the choice, and the servers' half. Entries 1370 and 1371 have the master's and the reader's. [The design](../docs/design/streams.md) has the invariants.

## Options

- **Readers read retained logs.** Every partition reads every log, and order needs each key's chain of owners. HBase has stuck and reordered there (HBASE-29499, 29501).
- **A hidden part of each tablet.** It is atomic, but changes memtables, flushes, replay, compaction and deletes. Readers would poll 1.2 million tablets. TiCDC has stalled at 180,000 regions.
- **The off-site copy's logs.** They are 30 s late, and the shipper skips what was trimmed.
- **Read up to the clock, less a margin,** as ScyllaDB does. A pause then loses changes.
- **Publish the logs into a hidden table, up to a proven watermark** (chosen). Splits, moves and merges never show, and storage, retention and reading are those of a table.

Before any code, an abstract model of the protocol passed 20,000 random schedules with 5.5 million writes, and caught 13 planted bugs. A trial of the cost, with 64 partitions, packed a tidy reading into 31 bytes in 0.55 µs, and a messy one into 53 in 2.0 µs. Storing stand-ins for pieces took 1.1 µs a reading, beside 2.3 to 3.3 for the reading itself. From that we expected half as much CPU again and twice the disk writes: for the main job, 5 cores on top of 52, and 5.4 TB a copy for each day kept.

## Choices within that design

**Where the publisher gets records.** A copy in memory would save reading the log back. But it needs a bound, and reading the log for a backlog all the same. So there is one way: `wal.Follow`, which the off-site shipper uses too. All of the publisher's decoding and cutting took 0.2 µs a reading in a profile, with few partitions.

**How far back a sealed log is read.** The highest stamp could be in each segment's record, but a seal or an adoption closes segments without their writer. So the segments are probed backwards, each up to its first streamed record. A log with no streamed record is read whole, once, beside the recovery that reads it too.

**The publisher's class.** Flat out on six cores that the load generator shared, two runs of each:

| | readings a second | scan p99 | lag p99 |
| --- | --- | --- | --- |
| bulk work (chosen) | 1.76, 1.53 million | 54, 52 ms | 5.4, 5.2 s |
| not paced | 1.20, 1.09 million | 107, 113 ms | 2.9, 2.6 s |

Neither keeps the lag under 2 s on a saturated machine, and writes are not to wait for the stream.

**What the backlog counts.** The held log also has other tables' records. Refusing streamed writes would not shorten that, and refusing all would let one table's stream stop the others. So the limit counts streamed records. While a stream is stalled, a server's whole log stays on the disks, and only the alert and full disks bound that.

**A write to tablets with and without the stream,** while it is being enabled. Streaming the whole record would give a row some of its changes and not others, and with no stamp in its catalog row. Those rows take the path of locked rows, and so get records of their own.

**A change larger than a piece.** Cutting the encoded bytes into parts is simpler to read. But a fenced server and a drain may both write the parts, and nothing promises that they compress alike. So a piece is always a whole row, and is cut between cells, by sizes before compression.

**Drops of rows.** Logging before the commit invents drops, and logging after it loses them. The row lists them, and a second commit clears the list. That commit could be saved if a replay looked for the drop's record, but then the log could not be trimmed until some later commit. The rows of a drop were already withheld from writes until its end, so this took under 100 lines, where we had expected 300.

## Cost

`tern bench fleet --devices 8000 --rate 1000000 --seconds 50`, on 32 cores, in turn without and with `--stream`. One reader had every change, and its scans are in the nodes' CPU.

| | no stream | a stream |
| --- | --- | --- |
| CPU seconds per million readings | 4.63, 4.03, 3.96 | 5.17, 4.92, 5.01 |
| bytes to disk per byte | 1.33, 1.33, 1.33 | 1.97, 1.98, 2.08 |
| peak memory, GiB | 4.9, 5.1, 4.9 | 7.8, 7.7, 7.9 |
| scan p99, ms | 5.2, 4.6, 4.3 | 7.1, 5.9, 5.5 |
| batch p99, ms | 22, **463**, 18 | **1,962**, **103**, 22 |
| lag p99, s | | 1.60, 1.24, 1.22 |

So a stream costs a quarter more CPU. The memory is the hidden table's memtables, which do not shrink by packing.

The limit on batches held in two runs of three without a stream, and in one with. Scans did not suffer, which points at the disk that all three storage nodes share. On another machine, with a stream, the p99 was 18 ms on a file system in memory and 60 ms on a busy disk, in one run each. That is no proof.

With a server killed at 200,000 readings a second, the worst lag was 1.8 s. All these runs had three servers, and so few partitions.

A table with no stream has the same log records as before, and pays one comparison for each tablet of a record. On a busy machine, at 600,000 a second, the CPU was 4.33, 3.33 and 3.65 before the change, and 3.59, 4.38 and 3.77 after: the noise hides any difference.

## Tests

- `publish` has a random test against a model: writes, drops, moves, trims, crashes, fenced servers that go on publishing, late rounds, writes that fail halfway, and drains from any earlier watermark. It caught six bugs planted by hand.
- `test/sim/stream_logs_test.go` and `stream_drops_test.go` stage each trap. Nine are planted bugs. A round's call with a stamp an hour ahead, which no master hears of, is what makes a lost counter show: with right clocks, time alone keeps the order.
- `TestStreamSchedules` passed 60 seeds before drops were streamed, and 250 after.

## Wrong guesses

- That a drop's record could be trimmed once it was published, since no tablet needs it. Until the second commit, only that record has its stamp. A new owner could otherwise stamp the rows' next write below it, and a reader would drop that write. This was found by reasoning before the code landed, and is now a planted bug.
- That a drop which is logged again must come after its first record. Only the writes that follow must. A planted bug that no test could catch showed the step to be needless.
- That the first tests of drops could fail. Three planted bugs passed them: the client repeated the drop, and the counter did not move between the commit and the record.
- That a row has one change in a record. A batch may name a row twice with others between, so two changes can share a stamp.
