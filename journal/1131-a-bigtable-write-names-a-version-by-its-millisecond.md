# A Bigtable write names a version by its millisecond

## Problem

The Bigtable API has milliseconds, and imports, bridges and the native APIs store microseconds. A client that writes back the timestamp that it was shown must replace that cell, or be refused (B651).
Go's client, Python's classic one and the HBase adapter cut the timestamp before they send it, so the gateway sees an ordinary put. Those that send it whole are refused already. The main job's writes must not read.

## Options

1. **Show timestamps rounded down.** The write-back is still older than the stored cell, so it mends nothing.
2. **Show them rounded up.** The write-back is then newer, at no cost to writes. But `.123456` reads as `.124`, the old version stays, versions within a millisecond look alike, and `Dump.java` no longer moves every cell.
3. **Round in imports and bridges.** That leaves stored data and the native client as they are, and loses users' microseconds.
4. **Put a delete of the rest of its millisecond before each put.** It doubles the main job's cells, and under a limit of versions each such delete needs a read.
5. **Give tables a granularity,** and refuse Bigtable writes to those with microseconds. Existing tables would need a scan, and an import would lock out a table's other writers.
6. **Read, but only where a finer timestamp can be.**

## Choice

Option 6. Each slice records its latest finer timestamp, and a tablet knows the latest of all its layers. A slice of an earlier version counts its latest timestamp as finer, until it is compacted.
A put at or after that bound needs no read, so live readings stay on the plain path even above an imported history. The server keeps the maximum of its tablets' bounds, so the usual test touches no tablet's memory.
The bound is one number for a tablet. If a bridge keeps writing microseconds there, Bigtable writes that are older take the locked path, as additions do.

The put takes the stored cell's timestamp, and does not delete the cell. So the reading keeps its time, a retry is the same write, and an addition joins the sum that was shown.
With several versions in the millisecond, any choice may overwrite the wrong one, so the write is refused. A delete earlier in the same write counts, which gives a way out.

Deletes and filters are unchanged. They are ranges, and a range of whole milliseconds covers the finer cells in it. Servers choose whole milliseconds, and an increment already follows its column's newest version.

Only the writer knows that it has milliseconds: a native put at `.123000` beside `.123456` is a version of its own. So the mark travels in the request, and in each share that a relay merges.
Without it there, an owner would have to turn away every share with a round timestamp, which is one native reading in a thousand.

## Cost

Every cell is tested for a finer timestamp when it enters a memtable and when it enters a file. That is 1.2% of the profile of `BenchmarkApplyToManyTablets`, and 1.1% of that of `sstable.BenchmarkWrite`.
`tern bench fleet --messy --api bigtable --devices 300 --rate 30000`, on four cores of a busy machine, took 20.8, 21.8 and 22.0 CPU seconds for a million readings, and 5206ee07 took 21.1, 21.3 and 21.5.
The newer build had other changes too. The locked path was not timed here: the manual's "ten times slower" is that of additions, which take the same path.

## Wrong guesses

That the gateway could do this alone. Whatever it does without the tablet's help costs every write.
