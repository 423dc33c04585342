# B452: a deleted label skipped an upgrade's wait

## How it showed

It was K54, known from reading. In a test, a lone master without its `LABEL` did not wait for the running nodes of cluster version 2.

## Cause

A folder without a label was taken for a new one.

## Fix

If its `etcd` or `data` has anything but `lost+found`, it counts as one with a damaged label.

## Test

`accidents.TestBugANodeWithADeletedLabelWaitsForTheRestOfTheUpgrade`.

## Cost

None.
