# B1265: files side by side miss the check of case

## How it showed

An independent test of imports. The second file had `Speed` and the third `speed`. One command stored both. A command for each file calls the third's line bad.

## Cause

After the first, eight files run side by side, and each reads the table's columns for itself.

## Fix

Before a file adds a column that it has not seen in the table, it waits for the earlier files to end, and reads the table's columns again. So it sees what a command of its own would.
To share the added columns in memory would have needed the same wait for their order, and a second source of columns.

## Test

`transfer.TestBugFilesSideBySideAddNoColumnsThatDifferOnlyInCase`.

## Cost

A file with a column that the table's first and last rows lack does not run beside the earlier ones. `--keep-case` or `--lower-case` spares it that.
