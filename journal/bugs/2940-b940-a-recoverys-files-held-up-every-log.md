# B940: a recovery's files held up every log

## How it showed

Beside the recovery of 20 GB, other tablets' batches waited up to 2 s, and their scans only 24 ms. No data was lost.

## Cause

Each sorted file could have 2 MiB in the device's queue, and a recovery writes eight files at once on each of its workers. The logs' syncs waited behind them all.

## Fix

The bound is now for the storage node: [1420](../1420-a-recovery-and-the-disks-queue.md).

## Test

`store.TestBugManyArrivingFilesFillTheDevicesQueue`.

## Cost

A node takes sorted files no faster than 2 MiB in each round trip to its device.
