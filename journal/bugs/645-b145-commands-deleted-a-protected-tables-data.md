# B145: Commands deleted a protected table's data

## How it showed

In a trial as a new user, `--set r:age=6m`, typed for six months, deleted a protected table's history, and printed "Altered table". `drop-rows --all` emptied one. A first age limit deleted the sums that `tern add` had written at timestamp 0.

## Cause

Protection had Bigtable's meaning, which covers only drops of the table and its families. Nothing compared a new rule with the old.

## Fix

`drop-rows`, `delete` and a stricter rule are refused on a protected table without `--force`. On any table, `alter` says what each new rule expires, with the unit in full, and `--dry-run` says only that.
A rule is reduced to its thresholds, pairs of a rank and an age, and is stricter if it has one that none of the old rule's covers. That is exact for nested rules too.

| other way | why not |
| --- | --- |
| Count the cells that would expire | It reads the whole table, and a limit that is too short for today's cells would still take tomorrow's. |
| Refuse at the master | Bigtable's API lets programs drop rows and change rules in a protected table, and they must keep working. |
| Refuse the unit `m` | Scripts use it, and `6h` for `6d` is as easily typed. |

The command looks at the table and then changes it. So it does not heed a protection or a rule that is set in between.

## Test

`e2e.TestCommandsSpareAProtectedTablesDataUnlessForced`. `schema.TestExpiresBeyondAgreesWithExpired` compares random pairs of rules with what reads do.

## Cost

Scripts that delete from a protected table need `--force`. Without that flag, the three commands first describe the table, which needs etcd.
