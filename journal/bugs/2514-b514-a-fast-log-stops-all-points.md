# B514: a log that outruns its uploads stops all off-site points

## How it showed

[A long run](../1025-the-check-of-the-offsite-targets.md) on crowded cores had a copy of 216 s. It was listed as K50.

## Cause

A part needs the log from each row on, and trims do not wait for uploads.

## Fix

None. To hold trims back would let a slow bucket fill the storage nodes, and nothing may wait for the bucket. To flush every tablet for a point would do without the log, at the cost that the design rejected.
Uploading chunks side by side would raise the rate at which it happens, and no more.

## Test

`sim.TestBugALogThatOutrunsItsUploadsStopsAllPoints`, which is expected to fail.

## Cost

None.
