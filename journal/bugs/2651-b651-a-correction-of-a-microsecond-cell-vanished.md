# B651: a correction of a cell with microseconds vanished

## How it showed

An imported reading had the time `09:00:00.123456`. Python's classic client read it, and wrote a new value with the timestamp that it had been shown.
The write was acknowledged, and reads still returned the old value. With `versions=1` the correction was gone.

## Cause

Reads showed microseconds, and that client cuts them off when it writes, as Go's does. So the correction was an older version. The HBase adapter has only milliseconds. An addition to such a cell made a second sum.

## Fix

A put or an addition through the Bigtable API takes the timestamp of the version that lies in its millisecond. If there are several, the row's write is refused.
See [1131](../1131-a-bigtable-write-names-a-version-by-its-millisecond.md).

## Test

`bigtable.TestBugACorrectionOfAMicrosecondCellVanishes`, `TestWritesNameVersionsByTheirMillisecondsAsTheModelDoes`, the second part of `TestAStockClientsWideBatchGoesThroughARelay`,
and `tablet.TestOnlyAPutThatMayMeetAFinerTimestampNeedsARead`.

## Cost

Such a write takes a row lock and a read if its tablet has a later timestamp with microseconds, or a later file of an earlier version.
Corrections that were lost before stay lost, or lie behind the cell as an older version.
