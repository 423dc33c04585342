# B1191: a group that was moved before a restore skipped messages

## How it showed

[The check of Kafka's offsets](../1210-the-check-of-kafkas-offsets.md) found it by reading, and the manual stated it. An operator's offset won even if the table was restored afterwards from an earlier copy.

## Cause

Kafka does not say when an offset was set, and the bridge did not compare it with the copy's.

## Fix

While a partition's offset is still the copy's, a move past it needs `--trust-offsets`. So does any move in a restored table that has no offset for the partition, which the definition's new `Copied` shows.
A move back is taken as before, since it skips nothing.

## Test

`ingest.TestBugAGroupThatWasMovedBeforeARestoreSkipsNothing`, and rows of `kafka.TestWhereABridgeBeginsInSpecialCases`.

## Cost

One more flag for whoever means to skip after a restore. A table that is dropped and created again still takes a move, since that is how a new table starts elsewhere.
