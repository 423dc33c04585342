# B92: deleted rows stayed on the disks, in logs and in files

## How it showed

After `tern compact`, `grep` found deleted values in the storage nodes' folders for as long as the server stayed quiet. And in a table that was being written, a deleted row stayed in its file for up to 15 days, not 7.

## Cause

The open segment of a log was replaced only when it was full. And the week was counted from when the slice with the delete was written, which every compaction renewed.

## Fix

A slice passes the time of its latest delete on to the outputs of its compactions. Records of the log expire (`lane/logexpiry.go`): the segment is closed, the tablets that need it are flushed, and it is deleted.
That happens at an age of 25 to 50 minutes, and on every server after `tern compact`. A table whose age limit is under an hour has a shorter bound, so there it also follows a delete, a drop or a move.

## Test

`TestBugDeletedRowsStay`, `TestBugScriptDeletedRowsStayInTheLog`, `sim.TestBugDeletedRowsLeaveTheLogs` and `sim.TestBugADroppedTableLeavesTheLogWithinAnHour`.

## Cost

A tablet that is written slowly is flushed at least every 50 minutes. `tern compact` flushes every tablet of the cluster, in the background, and so do the deletes of a short-lived table those of its server, at most every 10 s. Not measured.
The catalog has a new optional field and the servers a new call. An older server refuses the call, and keeps its log until it is upgraded.

## Second review

The script fails if expired segments are not closed. With records that expire after 2 s, `sim.TestSchedules` and the tests of full disks passed, so the extra rolls and flushes met the usual faults.

Still open: the catalog keeps a deleted row's key if that ended a slice (`sim.TestBugADeletedRowsKeyStaysInTheCatalog`, an expected failure). One fix was tried: `tern compact` also compacts the table's part of the catalog,
and expires the catalog's log. That test then passed. But `sim.TestBugAnAcceptedLossOfTheCatalogsLogForgetsADeadServersCompaction` failed: the catalog's log was no longer in doubt, so the loss that it accepts never arose.
The fix was taken out again, since that test would have to be rebuilt, and a key at which a tablet begins would stay in any case.
The change to `clustertest/input_test.go` only adds a sample of the new call.

## Third review

That fix is back, but runs in the background, 5 s after the call, and once for a series of calls. `sim.TestBugADeletedRowsKeyStaysInTheCatalog` now passes. The test of the accepted loss is unchanged, since its fault comes within those 5 s.
It costs a compaction of the catalog's tablets that list the table, and a new segment of their log. If the master loses the lead meanwhile, it is not done until the next `tern compact`.

Still open: a key at which a tablet begins (`sim.TestBugADeletedRowsKeyStaysAsATabletsStart`, an expected failure). Only a merge removes that. And without `tern compact`, the catalog's files have no bound.

## Fourth review

The test of the accepted loss kills the catalog's server after a sleep of 1.5 s and two reads. The clock is fake, so a busy machine cannot use up the rest of the 5 s. It passed 140 times in a row.

## Fifth review

Not fixed. `tern merge` and then `tern compact` do remove a key at which a tablet began (`sim.TestAMergeRemovesADeletedRowsKeyThatBeganATablet`).
`tern compact` cannot do that by itself as things are. Once the delete has been compacted away, such a boundary looks like one that a person asked for where no row has been written yet, and those must stay.
A fix needs a mark in the tablet's row, made when its first key is deleted. That was not built.
