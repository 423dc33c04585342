# B24: an accepted loss of the catalog's log cost healthy servers their writes

## How it showed

After `tern accept-loss` had cut the catalog's log, a healthy server acknowledged a write, then forgot its tablet and trimmed its log. If the lost commit was a move, all that the receiver had acknowledged was lost too.

## Cause

The catalog's rows went back, and nobody told the servers. A lane took every conflict to mean that its table was dropped or that it was fenced, and checked neither.

## Fix

- Before the end of a catalog's log is recorded at a loss, the master asks every running server for its rows in that part of the catalog, and then fences them all. So nothing is acknowledged afterwards on the strength of a lost commit.
- Once the catalog is served, the master puts back the rows that are later than the catalog's. Until then it assigns no tablet and deletes no file.
- A lane that meets a conflict in a table that is not being dropped ends, and keeps its log.

**What is left,** after the second review below. A server that is dead when the loss is accepted may have no trace of a lost commit in its log: it wrote no more to that tablet, or has trimmed that record, or is of an older version.
The tablet then goes back to an earlier row. If that commit was a flush and the log was trimmed, those writes are lost, though their file may be on sound disks. None that is acknowledged after the acceptance is.
A fix left to try is to log every tablet's row again before each trim.

## Test

`sim.TestBugAnAcceptedLossOfTheCatalogsLogStrandsLiveTablets` and `sim.TestBugAnAcceptedLossOfTheCatalogsLogKeepsWhatServersHold`. `sim.TestBugAnAcceptedLossOfTheCatalogsLogForgetsADeadServersFlush` is an expected failure.

## Cost

Such an acceptance makes every server join again, and every tablet is recovered; not measured. There is one new call, `control.Held`. An older server cannot answer it, and is only fenced.

## Second review

The first test fails without the first fix, in three runs of three. Three things broke, and each has a test that failed before its fix.

- If the lost commits had made a table, that table had no rows, and the search for orphans failed on it for ever. All servers had been fenced, so no table was served. Such a table now gets one empty tablet, and then its servers' rows
  (`sim.TestBugAnAcceptedLossOfTheCatalogsLogKeepsANewTable`). If only some of its first commits are lost, the catalog has a gap, and all waits until that table is dropped; that was read and not run.
- The rows were only in the master's memory. They are now put in etcd before the fence, and any leader finishes the work (`sim.TestBugAnAcceptedLossOfTheCatalogsLogOutlivesItsMaster`).
- A server now puts a tablet's row into its own log before the first write that rests on it, and the master reads the logs of dead servers (`sim.TestBugAnAcceptedLossOfTheCatalogsLogForgetsADeadServersClaim`).
  That is an ordinary record of the catalog's table, which a replay by any version passes over.

This costs one more record for each row that is committed and then written under; not measured. If a dead server's own log is in doubt too, no tablet is assigned until that is settled.

A further review found nothing. Both earlier versions replay a log that has such records (`accidents.TestUpgradeLetsAnOldServerReplayANewServersLog`), and no write was lost when every server and master was killed before the acceptance.

The gap that was only read above has now been run: `sim.TestBugAnAcceptedLossOfHalfANewTableStopsAllTables`. A table's rows are made 512 in a call, and the second call is lost.
The master then cannot put that table's rows back, and assigns no tablet of any table meanwhile.
