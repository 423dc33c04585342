# B408: a restored table was open to every instance

## How it showed

It was K35, which [B146](646-b146-instances-shared-their-tables.md) left with a warning. A test restored a backup of an instance, and copied it out and in. Neither table had an instance.

## Cause

The new table took only the instance of the request, and the command names none.

## Fix

It takes its backup's by default, as a table from the off-site copy always did. `copy-in` gives that to its draft, unless the cluster refuses the name: no Bigtable client could then reach the table. The warning is gone.

## Test

`e2e.TestBugARestoredTableStaysInItsInstance`, which replaces the test of the warning.

It replaced `TestARestoreSaysThatItsTableLeavesTheInstance`, which asserted the bug.

## Cost

Bigtable clients of other instances no longer see such a table.
