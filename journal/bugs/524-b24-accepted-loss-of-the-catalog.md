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

## Second review of that

- On full storage nodes, rows were not logged again before a trim. Full nodes now say how much of their reserve logs may take, and a server's rows take up to a sixteenth of that at a time. Earlier versions ignore the number, and say zero themselves.
  `sim.TestBugAnAcceptedLossOfTheCatalogsLogForgetsAFlushOnFullDisks` now has smaller disks, and adds nodes so that the loss can be accepted. It takes under a second, and lost the row in 15 runs of 15 before.
  The cost is a few more writes to etcd by full nodes; not measured.
  A further reviewer found that test as strict: it failed in 3 runs of 3 when rows were given no room, and passed 15 with the fix. With its former sizes and no added nodes it passed too, in 2 runs.
- If the loss was a hole in a sealed log, and an heir was stuck at that hole, none of the above was done: the search for the log's tablets skipped those with a running owner. No server was fenced, and no row was put back.
  That lost the row in one run of some 40 of the test above, and left a moved tablet unserved (`sim.TestBugAHoleThatAnHeirIsStuckAtStrandsAMovedTablet`, which failed before).
- By reading only: an old row in a log cannot undo a later drop or compaction, since it is put back only if no row of its keys has as high a version, and the latest is put back last.
- The step that `onLostCommitsIn` gained is empty in the older tests, and only the test on full disks skips its write. `loseLastWrite` still harms the log that has the write.

## Rows that no server's log has

**How it showed.** A server died between the commit of a compaction and the record of its row. The collector deleted the inputs, which an earlier owner had written, before any heir had the tablet.
After the loss of the catalog's log the tablet was left with those inputs. A flush was lost too, if not even the reserves had room for its row when the log was trimmed.

**Cause.** Files and segments were deleted on the strength of a commit that only the catalog's log had.

**Fix.** Before it deletes files, the collector asks each tablet's owner to make its rows durable in its own log, with the new call `control.LogRows`. If a tablet has no running owner, or an owner
fails, is claiming tablets, has no room or is of an earlier version, the collector has the catalog flushed instead. A server does the same before a trim for which it could not log every row.
A flushed commit does not depend on the catalog's log. Deletes need not wait for a recovery, and full disks do not stop them, since the catalog may use the last of the reserves.

**Test.** `sim.TestBugAnAcceptedLossOfTheCatalogsLogForgetsALastCompaction` and `sim.TestBugAnAcceptedLossOfTheCatalogsLogForgetsAFlushThatNoLogHadRoomFor`.

**Cost.** One more call to each server in a round of collection that deletes files, and a flush of the catalog in the cases above; not measured. While that flush fails, those files and segments stay, and the status says why.
If other programs have filled the disks to the last byte, a person must then free some room. A server that still runs an earlier version logs no rows, and trims as it always did.

**Second review.** Two more ways led to the same loss. Both are repaired in the next section.

- With the reserves closed to logs and a server killed, dropping a table still freed the disks: `sim.TestADropFreesDisksThatHaveNoRoomForRows`.
- With one server of 7b6468c or of 54a231f among upgraded nodes, a tablet moved both ways, and the inputs of a compaction were deleted. That was run once with each, on real processes.

## Rows of tablets that have left their server

**How it showed.** A tablet was released, or handed over to a server that died as its claim was committed. The former owner trimmed its log, and the catalog's log was lost. An acknowledged row was then missing.
Also, a dead server's log was deleted while its heirs' rows were not yet durable in their logs. After the loss, its tablets were not served.

**Cause.** A trim looked only at the tablets that its server still had. The collector secured the rows before it deleted files, but not before it deleted logs.

**Fix.** A lane remembers the tablets that have left it. After a handover's pause it calls `control.LogRows` on the receiver, and forgets them if that succeeds within a second.
While it remembers any, it has the catalog flushed before a trim, and before it answers `control.LogRows` itself. The collector secures the rows before it deletes a log too.

**Test.** `sim.TestBugAnAcceptedLossOfTheCatalogsLogForgetsATabletThatLeft` and `sim.TestBugAnAcceptedLossOfTheCatalogsLogForgetsARecovery`. Both failed in every run before.

**Cost.** A move ends one sync of the receiver's log later, and at most a second later. Its pause is no longer. A release, or a move to a receiver that is busy, dead or of an earlier version, costs a flush of the catalog.
None of that was measured.

**Second review.** Nothing was found. In 60 simulated runs, six tablets under writes moved at random among three servers, all at once, about 50 to 220 times a run.
In some runs `control.LogRows` was lost or late, tablets were released, the servers' orders to flush the catalog were lost for 6 s, or a server was killed.

- No write took over 0.17 s, or 1.1 s with the kill.
- Half of the runs ended with a flush. 70 s later, no server's data log had more than one segment.
- The other half ended with an accepted loss of the catalog's log, and every row had its last value. That shows little: six such runs also passed with `Lane.departed` kept empty.
  Both cases of `TestBugAnAcceptedLossOfTheCatalogsLogForgetsATabletThatLeft` failed then. With the fix, both tests passed 20 times.

By reading: a tablet leaves the layout and enters `departed` under one lock, and a flush clears only those that had left before it began. The race detector and real processes were not used.
