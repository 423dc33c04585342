# B760: one cell from the future slowed every Bigtable write to an upgraded tablet

## How it showed

5206ee07 stored 300,000 readings with whole milliseconds, and one from a clock that was 400 days ahead. After the upgrade, 100,000 live readings through Google's Go client
took 5.2 CPU seconds, and not 0.3. They also read from the bucket. The fix of B651 had brought it, and no release had it.

## Cause

An earlier version's slice counts its latest timestamp as one with microseconds. So every write before that time took a row lock and a read, and a closed window is never compacted again.

## Fix

A tablet with nothing else to merge rewrites each such slice whose latest timestamp is over a minute ahead. The new slice has the true bound.

## Test

`compaction.TestBugAnEarlierVersionsFutureCellSlowsLiveWrites`. Twelve seconds after the same upgrade, the readings took 0.35 CPU seconds.

## Cost

Those slices are rewritten once. A future cell that really has microseconds still slows its tablet: see [1220](../1220-the-check-of-the-bigtable-gateway.md).
