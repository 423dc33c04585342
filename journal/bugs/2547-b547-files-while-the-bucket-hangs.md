# B547: reads touched many files while the off-site bucket hung

## How it showed

In [one long run](../1025-the-check-of-the-offsite-targets.md) a read touched 31 files, against 6 in a faster run with a sound bucket. It was K60.

## Cause

Not the bucket. That run had no control at its own rate. Two runs of 210 s side by side, at 30,000 readings a second and with the same expiry of 60 s, touched 30 files with a hung bucket and 29 with no copy. Disk use levelled off in both.
Such a table has 60 windows of a second, which probably explains the number.

## Fix

None is needed. The run of 30 minutes was not repeated.

## Test

`sim.TestATableStaysSmallWhileTheOffsiteBucketHangs`.

## Cost

None.
