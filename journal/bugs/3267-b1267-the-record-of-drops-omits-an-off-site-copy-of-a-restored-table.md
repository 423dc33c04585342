# B1267: the record of drops omits an off-site copy of a restored table

## How it showed

An independent test of the fixes to the record. A drop was erased, and the copy's history had passed it. An earlier backup was then restored under another name, so the next point had the row. Once that table and the backup were gone, the record named no holder, and `tern offsite restore` served the row.

## Cause

The copy is dated by its oldest point, and that is compared with the erasure of the one table.

## Fix

The copy now stands for every table that shares rows with this one, since its points have those too. That also covers the other direction: a drop in a restored table, whose original still has the rows.

A table that has been dropped is still in the points. So its drop writes the time under its origin's name (`departures/ORIGIN`), and the copy is named until its oldest point is later.

The first idea was to have the collector note the origins in the points. But it reads only the points that are past the history, and a table may have been in a single one.

## Test

`sim.TestBugTheRecordOmitsAnOffsiteCopyThatHasARestoredTable` and `sim.TestBugTheRecordOmitsAnOffsiteCopyThatHasTheOriginalTable`. Both also require that the copy ceases to be named.

## Cost

One small key in etcd for each origin, which stays. For one history after a restored table has gone, the copy is named for all drops of its kin, even those that the table never had.
A restored table that was dropped under 0.2.0 has left no such key.
