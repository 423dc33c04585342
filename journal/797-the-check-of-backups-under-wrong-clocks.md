# The check of backups under wrong clocks

Readers of [700](700-age-counts-while-the-cluster-runs.md) suspected three faults in backups. All were real, and each test failed before its fix.

| fault | fix | test in `sim` |
| --- | --- | --- |
| **An expired cell returned.** The rows of a backup of cluster version 1 or 2 have no horizon. Restored with its rules after the time had gone back, the table judged them by the cluster's. | A restored row has reached at least the backup's horizon. | `TestARestoreOfAnOldBackupBringsNoCellBackWhenTheTimeHasGoneBack` |
| **An expired cell returned.** A restore that kept the rules and changed one ended an era. It went by the row's stored `Ahead`, and so promoted a slice with expired cells of another family. No client sends such a request. | A backup's rows always count as ahead. | `TestARestoreThatChangesOneRuleBringsNoCellBackWhenTheTimeHasGoneBack` |
| **A backup was deleted early.** Its lifetime was counted from `Started`. If that was under fast clocks, an expiry that was set afterwards had too short a lifetime, or none, and a later leap ended it. Copies had the same. | `LivesFrom` records when the expiry was set, if that was before `Started`. | `TestABackupThatWasMadeUnderFastClocksLivesUntilItsExpiry` |

The third was wider than suspected: clocks that were nine minutes fast left a ten-minute backup one minute. So a floor for a lifetime of zero would not have done.

`Ahead` could have been computed from the present record. Always setting it needs no record, and costs only the rewriting of slices that have expired cells.
A copy to a folder or bucket now adopts a backup's definition by the same function. That matters only if the time went back during the backup of a row that was behind its table, and has no test of its own.

The first test stands in for an old backup by clearing the two fields in a new one's row. No earlier program was run.

## What is left

An expiry that an earlier version set has no `LivesFrom`, and is counted from `Started`. If that is in the future, a leap can still delete the backup early, as any leap that was followed did in that version. Setting the expiry again ends that.

## B168

A second reader found the fix of [668](bugs/668-b168-a-refused-write-left-the-sequence-unlogged.md) right, and its rewritten test as strict for one column as it was for a row. The test also checks values now.

`sim.TestAnAppendThatWasRefusedAtFirstIsFollowedAfterACrash` tests the half in `Row.Follow`. Without it, a put replaced the append's version in 17 runs of 20. With it, 20 of 20 passed.

By reading, a refused write can raise the sequence by a second step, if it follows a client's cell whose timestamp is exactly the unlogged first. That was not tested.
