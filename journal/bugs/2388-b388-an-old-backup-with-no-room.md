# B388: an old backup expired early if the records were full

## How it showed

A reading of [704](../704-old-backups-count-from-the-upgrade.md) listed it as K16. In the simulation, a backup that version 1 had made under fast clocks was deleted at the upgrade, ten minutes early, when the backups' records took 34 MiB.

## Cause

The upgrade stored `LivesFrom` by `PutTable`, which refuses growth above the limit. The leader then only logged a warning.

## Fix

`Term.DateBackup` stores the field without asking for room.

## Test

`sim.TestBugAnOldBackupExpiresEarlyIfTheRecordsAreFull`, which lost the backup without the fix.

## Cost

The limit can be passed by 29 bytes for each such backup.
