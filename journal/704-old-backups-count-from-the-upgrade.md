# An old backup that begins in the future counts its life from the upgrade

## Problem

[797](797-the-check-of-backups-under-wrong-clocks.md) left one case. An expiry that an earlier version set has no `LivesFrom`. If the backup was made under fast clocks,
its lifetime is too short or none, and a leap of the clocks deleted it early.

## Options

- Correct such a record in the leader's sweep of expired backups. A leap at the upgrade itself comes before the first sweep.
- Judge it by the record of the time, and store nothing. An old backup cannot be told from a new one, which would then expire late.
- Correct it before the first leader of version 3 publishes the time.

## Choice

The last. While the stored record has no term, the leader sets `LivesFrom` to the inherited time in each backup that expires and was started after that.
A leader that dies halfway has published no term, so the next one goes on. A longer lifetime never makes a backup expire before its `Expires`.

`sim.TestAnOldBackupThatWasMadeUnderFastClocksLivesUntilItsExpiry` lost the backup in all four cases without it. It writes the old records itself, and runs no earlier program.

If the records of backups have no room for the field, the leader logs the backup's name and leads all the same, since nobody could make room otherwise. That has no test.

The other two findings about old data are open: [B169](bugs/669-b169-cells-return-at-the-upgrade-from-version-1.md) and [B170](bugs/670-b170-cells-return-after-an-accepted-loss.md).

## Wrong guesses

The first version put back the records that `Tables` had listed. Those have no revision, so every put failed, and no master led.
