# B1253: the record of drops left out a table of dead letters

## How it showed

An independent test of erasure. A bridge of `readings` had `--dead-letters fleet-dead-letters`, which held a message of a dropped device. The record named no such table.

## Cause

Any name with that ending was taken for another table's own.

## Fix

It is so only if that other table exists. A bridge that is pointed at the letters of another table that exists is still not seen, and the manual says which tables count.

## Test

`sim.TestBugTheRecordNamesFoldersThatWereLeftAndLettersOfAnyName`. `TestTheRecordNamesWhatMayStillHoldDroppedRows` now makes the other table whose letters it expects to be left out.

## Cost

None.
