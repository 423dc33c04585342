# B345: A point between thousands was still stored

## How it showed

An independent test of the fixes to imports found it. `1.234` was stored below `"987,5"` in a file with commas, and beside a firmware's `2.1` in one with semicolons.

## Cause

The fix of B244 passed over files with commas, and let any column speak for all.

## Fix

Only a number's own column can show that its point is decimal. A decimal comma, or `1.234.567` in the column, raises the doubt with any separator.

## Test

`transfer.TestBugOnlyItsOwnColumnSettlesAPoint`. A row of `transfer.TestBugAPointBetweenThousandsIsNotStoredAsADecimalPoint` relied on another column.

## Cost

More files with tabs or semicolons need `--decimal point`: those in which a column begins like `13.405`.
