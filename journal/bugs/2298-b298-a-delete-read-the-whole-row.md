# B298: a small delete held a wide row for seconds

## How it showed

An independent test of the engine deleted one version in a row of 15 million cells. That took 7.5 s, under the lock of the row.

## Cause

Such a delete must know the versions of its column, and scanned the whole row for them.

## Fix

It scans only its columns. A write with over eight of them scans eight runs of columns.

## Test

`tablet.TestBugADeleteOfVersionsReadsOnlyItsColumns`.

## Cost

Up to eight scans in place of one.
