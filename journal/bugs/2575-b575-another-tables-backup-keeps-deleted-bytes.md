# B575: another table's backup keeps deleted bytes

## How it showed

An independent test of storage found a deleted value on disk after `tern compact`, though only another table had a backup.

## Cause

One flush had put both tables into one file. [B561](2561-b561-deleted-bytes-in-shared-files.md) has tablets leave such a file, but a backup keeps its files as they are.

## Fix

No file holds two tables: see [1180](../1180-a-salt-a-file-for-each-table-and-no-marks.md).

## Test

`sim.TestBugAnotherTablesBackupKeepsDeletedBytes`, and `sim.TestNoFileHoldsTwoTables`.

## Cost

A flush writes a file for each of its tables, and takes at most 16 tables. Backups from before cluster version 7 keep their shared files until they are deleted.
