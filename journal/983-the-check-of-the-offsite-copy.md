# The check of the off-site copy

A reader who wrote none of the [off-site copy](../docs/design/offsite.md) tried to make it lose a point. No pinned or kept point was lost. Three faults gave a wrong restore in silence.

## Faults, all fixed

Each test is in `test/sim/offsite_restore_test.go`, and failed before its fix.

| fault | fix | test |
| --- | --- | --- |
| A founded cluster whose restore was held up wrote a complete point with no tables. `--from` then gave an empty cluster. | Rounds wait for the founding's tables. | `TestAFoundedClustersFirstPointWaitsForItsTables` |
| A table that was dropped before all were served came back after a failover. | `Origin.Imported` is recorded, and drops wait for it. | `TestATableThatIsDroppedDuringAFoundingStaysDropped` |
| An age limit was lifted after its tablet was shipped, in a slow round. The restore applied it until the round's end, and lacked rows that had never expired. | A restored row goes by `Point.FirstTime`. To begin the round again would let frequent changes of rules stop all points. | `TestAnAgeLimitThatIsLiftedDuringARoundExpiresNothing` |
| For 30 s after all clocks stepped forward, as when machines wake, the age was 0.2 to 30 s instead of an hour. | The age also goes by the leader's own time of day. | `TestTheCopysAgeIncludesAPauseOfAllMachinesAtOnce` |
| With a table being restored from a hung bucket, a dead server's recovery took 11 s instead of 1.3, on two cores. | Imported logs have their own turns. Both kinds at once may take twice the memory for sorting. | `TestARecoveryDoesNotWaitBehindARestoreWhoseBucketHangs` |
| `start` with a mistyped prefix left the copy for good, and the right URL then began a third. Given an old copy's URL, it put the new copy inside the folder that is to be deleted. | Another URL needs a `stop`, and must not be a copy. An earlier folder is still not resumed: a clone's files could have the same names. | `TestAMistypedURLDoesNotEndACopyAndNoCopyIsBegunInsideAnother` |
| For a second after the masters restarted, `sync` failed with "this may be a copy". That failed 1 of 200 schedules (seed 367935630550). | The leader notes its place first. | `TestMastersThatHaveRestartedAreNotTakenForAClone` |

The planted bug "collect a backup's files from the off-site copy" survived 2 of 17 runs. A restored table can be compacted before the point, and then needs none of them.
`TestFilesThatOnlyABackupNamesStayInTheCopy` now also looks at the bucket, and caught it 30 times of 30. Nothing was taken out of it.

The manual said that the history counts only while the copy runs. It goes by the run count.

## What held

- **Schedules.** After the fixes, 500 of `TestEveryOffsitePointRestores` made 8,099 right restores. The other 18 tests of the simulation passed 25 times each, before the fixes.
- **Three sites in a row,** each founded from the last, under writes, drops, changes of rules, splits, moves, faults and a history of 2 to 8 s. Each restored tables from its own points and asked
  for a release every second. All earlier folders were deleted as soon as it was granted. The oldest and the newest point were then compared with the model.
  124 runs had 372 lost sites, 1,488 faults, 873 restored tables and 116 releases. That test was not kept.
- **Real processes and versitygw.** The drill ran as written. A cluster lost a server and a storage node, and then its bucket was frozen for 6 s. After SIGKILL, its 900,001 cells came back exactly,
  also through `copy-out` and `copy-in`. A tiered table came from a cluster with TLS and `--bucket` to one without a bucket, whose status asks for one.
- **Keys.** The secret was in no log, folder or object. A monitor's token and that of one table's admin were refused `start`, `stop`, `status`, `sync`, `restore` and `release`.
- By reading: the order of collector and pin, rows that stand with more log, and the names of files in clones.

## What is left

- One tablet that is not served stops all points. There are no partial points.
- A sorted file that is damaged in the bucket shows only in a restore, and the age does not tell of it. No command reads the copy through.
- `accept-loss` does not apply to a damaged log of the copy. The table must be dropped, or an earlier point taken.
- `release` looks only at the present copy. The points of a copy that was left for another URL may still need the old folder, and then fail with an error.
- A URL without a scheme that holds a key is quoted back to its caller.
- Pauses of a leader in a round are drawn at random. Only the collector is paused at each step.
