# B1265: files side by side miss the check of case

## How it showed

An independent test of imports. The second file had `Speed` and the third `speed`. One command stored both. A command for each file calls the third's line bad.

## Cause

After the first, eight files run side by side, and each reads the table's columns for itself.

## Fix

None yet. The files should share the columns that they add, in their order.

## Test

`transfer.TestBugFilesSideBySideAddColumnsThatDifferOnlyInCase` is expected to fail.

## Cost

None.
