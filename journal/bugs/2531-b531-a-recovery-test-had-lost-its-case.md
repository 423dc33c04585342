# B531: a test of recovery had lost its case (K96)

## How it showed

A review of B203's fix found that `TestBugAcceptLossWithNoCopySinceTheCatalogWasFlushed` no longer got the catalog's log trimmed while no copy of the records could be saved.

## Cause

It filled that log by making tables, which now waits for a copy.

## Fix

A second test fills the log by flushes, which need none. Its first form waited for the trim, and never ended: the catalog's own flush waits for a copy too, so the old state cannot arise.
The test now requires just that, fills the log until flushes wait, loses the master, and reads back every cell.

## Test

`accidents.TestTheCatalogsLogIsNotTrimmedBeyondTheSavedRecords`.

## Cost

None beyond B203's, which this shows: if no storage node at all can save the records, flushes wait once the catalog's log is full.
