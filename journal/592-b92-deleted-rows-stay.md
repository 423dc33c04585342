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
