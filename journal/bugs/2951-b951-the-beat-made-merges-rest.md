# B951: the log's beat counted as a slow disk

## How it showed

By reading, soon after a crowded log's beat became 24 ms. It was in no release.

## Cause

A merge that has time rests for 200 ms after every 10, if a write has lately waited 25 ms for the log. That wait included the beat. So under ordinary load such merges would have run at a twentieth of their speed.

## Fix

The log times a commit from when its records are sent (`wal.Writer.CommitTime`).

## Test

`wal.TestBugTheBeatCountsAsASlowCommit`

## Cost

None.
