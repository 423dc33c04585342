# B220: A partition's former owner wrote over its new owner

## How it showed

An independent test of the bridges let a second bridge join while the table server hung. Up to all of the moved partition's corrections were lost.

## Cause

A bridge gave a partition up after 5 s, but kept its batches and wrote them later.

## Fix

A message belongs to a tenure, which ends before the partition is let go. A round that has such messages is given up, and begun again without them. [The fence](2221-b221-a-woken-bridge.md) stops the writes that are already on their way.

## Test

`ingest.TestBugAPartitionsFormerOwnerUndoesNoCorrection`.

## Cost

The other partitions' rows of that round may be written twice.
