# B346: A reading without numbers stopped a file

## How it showed

An independent test of the fixes to imports found it. `spare,offline,` was called a second header, and 501 lines were left out.

## Cause

The fix of B245 took a line for a header though it named only some columns.

## Fix

A line that is otherwise good is data if it leaves a column empty.

## Test

`transfer.TestBugADigitMakesNoTimeAndAGapNoHeader`.

## Cost

A narrower header of new names, padded with separators, passes for data. `spare,offline,unknown` still needs `--all-data`.
