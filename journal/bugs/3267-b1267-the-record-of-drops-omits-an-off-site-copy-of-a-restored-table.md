# B1267: the record of drops omits an off-site copy of a restored table

## How it showed

An independent test of the fixes to the record. A drop was erased, and the copy's history had passed it. An earlier backup was then restored under another name, so the next point had the row. Once that table and the backup were gone, the record named no holder, and `tern offsite restore` served the row.

## Cause

The copy is dated by its oldest point, and that is compared with the erasure of the one table.

## Fix

None yet. One time for "the last point with any restored table" would name the copy for good in every cluster that has one. Points now have their tables' origins, so the collector, which reads them all, could keep such a time for each origin.

## Test

`sim.TestBugTheRecordOmitsAnOffsiteCopyThatHasARestoredTable` is expected to fail.

## Cost

None.
