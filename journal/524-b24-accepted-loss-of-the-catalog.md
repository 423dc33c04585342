# B24: an accepted loss of the catalog's log cost healthy servers their writes

## How it showed

After `tern accept-loss` had cut the catalog's log, a healthy server acknowledged a write, then forgot its tablet and trimmed its log. If the lost commit was a move, all that the receiver had acknowledged was lost too.

## Cause

The catalog's rows went back, and nobody told the servers. A lane took every conflict to mean that its table was dropped or that it was fenced, and checked neither.

## Fix

- Before the end of a catalog's log is recorded at a loss, the master asks every running server for its rows in that part of the catalog, and then fences them all. So nothing is acknowledged afterwards on the strength of a lost commit.
- Once the catalog is served, the master puts back the rows that are later than the catalog's. Until then it assigns no tablet and deletes no file.
- A lane that meets a conflict in a table that is not being dropped ends, and keeps its log.

## Test

`sim.TestBugAnAcceptedLossOfTheCatalogsLogStrandsLiveTablets` and `sim.TestBugAnAcceptedLossOfTheCatalogsLogKeepsWhatServersHold`.

## Cost

Such an acceptance makes every server join again, and every tablet is recovered; not measured. There is one new call, `control.Held`. An older server cannot answer it, and is only fenced.

## Second review

The first test fails without the first fix, in three runs of three. Three things broke, and each has a test that failed before its fix.

- If the lost commits had made a table, that table had no rows, and the search for orphans failed on it for ever. All servers had been fenced, so no table was served. Such a table now gets one empty tablet, and then its servers' rows
  (`sim.TestBugAnAcceptedLossOfTheCatalogsLogKeepsANewTable`).
- The rows were only in the master's memory. They are now put in etcd before the fence, and any leader finishes the work (`sim.TestBugAnAcceptedLossOfTheCatalogsLogOutlivesItsMaster`).
- A server now puts a tablet's row into its own log before the first write that rests on it, and the master reads the logs of dead servers (`sim.TestBugAnAcceptedLossOfTheCatalogsLogForgetsADeadServersClaim`).
  That is an ordinary record of the catalog's table, which a replay by any version passes over.

This costs one more record for each row that is committed and then written under; not measured. If a dead server's own log is in doubt too, no tablet is assigned until that is settled.

A further review found nothing. Both earlier versions replay a log that has such records (`accidents.TestUpgradeLetsAnOldServerReplayANewServersLog`), and no write was lost when every server and master was killed before the acceptance.

## A dead server's commits, and a partly lost table

A dead server's log had no trace of a commit if it wrote no more to that tablet, or had trimmed that record. A lost flush then lost its writes (`sim.TestBugAnAcceptedLossOfTheCatalogsLogForgetsADeadServersFlush`),
and a lost compaction left the tablet with files that had been deleted (`sim.TestBugAnAcceptedLossOfTheCatalogsLogForgetsADeadServersCompaction`).
Now a lane logs every new row in the background, at once. Before a trim it logs again the rows that are only in those segments, and waits until they are durable.

If only some of the commits that made a table were lost, the catalog had a gap, and no tablet of any table was assigned (`sim.TestBugAnAcceptedLossOfHalfANewTableStopsAllTables`).
The master now finds the gaps, gives each an empty tablet, and then puts the servers' rows back. All three tests failed before.

This costs a record for every commit, and one for every tablet each time that the log is trimmed past its row. A trim that would free less than twice what the last one added waits for up to a minute.
An acceptance reads the heads of all the catalog's rows. None of that was measured.

**What is left.** While the storage nodes are full, rows are logged only before a write, and the trim goes on without them. An append that is refused ends the lane, and a trim that waited
for room would keep the very room that it waits for. `sim.TestBugAnAcceptedLossOfTheCatalogsLogForgetsAFlushOnFullDisks` is an expected failure.
A server may also die in the milliseconds between a commit and that record, or be of an earlier version.
That expected failure showed the lost row in two runs of four. One passed, and in one the catalog's log was not in doubt, so that there was no loss to accept.
