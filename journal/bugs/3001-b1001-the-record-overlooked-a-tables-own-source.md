# B1001: the record of drops overlooked the backup that a table came from

## How it showed

By reading. After a restore, a drop in the new table was on record with no holders, while the backup and the first table had all its rows.
Nor did the record name the backup of a restored table that had been dropped since, or a table that was restored from the off-site copy.

## Cause

It followed backups only away from the table, and only through tables that still existed.

## Fix

A table's record has `Origin`, the name that its rows first came from. All tables and backups that are linked by that, or by a backup's source, are named.

## Test

`sim.TestBugTheRecordOverlooksTheBackupThatATableCameFrom`.

## Cost

Those that are no known descendants are named for every drop, even if they have dropped the same rows. A backup that was copied out and in again has no link.
