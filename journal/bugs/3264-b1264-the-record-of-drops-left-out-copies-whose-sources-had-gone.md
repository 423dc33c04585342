# B1264: the record of drops left out copies whose sources had gone

## How it showed

An independent test of erasure showed the dropped row in both of these, and the record named neither:

- A table that `offsite restore` had made of a restored table, once that had been dropped.
- A backup of a table that had been erased, dropped, and restored under its old name.

Its third case, a stream whose stamps were far ahead, was [B1251](3251-b1251-a-promotion-printed-a-time-after-writes-that-it-lacked.md).

## Cause

A table from a point had its source's name as its origin, where one from a backup has the source's own origin. And copies are linked by name, and dated by when they began, which says nothing of an earlier table of that name.

## Fix

A table from a point takes its source's origin if the cluster still has that table, and otherwise the table that the source was restored from. If a table is itself restored, its copies count for all drops in earlier tables of its name.

## Test

`sim.TestBugTheRecordNamesCopiesWhoseSourcesHaveGone`.

## Cost

None.

## The first fix was too narrow

An independent test of it dropped the restored table too, and restored a dropped table from a point. Both were missed, since the fix asked the tables that still existed. Now each copy carries what it needs: a point has its tables' origins, and a backup notes that its table was a restored one. The test has both cases.
