# B398: Binary Parquet keys that looked like text lost their spaces

## How it showed

The fix of B320 recorded it as left. The keys `abc` and a space, and `abc` and a tab, became one row.

## Cause

The mapping judged each value by its bytes, and never learnt the column's type.

## Fix

The reader of Parquet tells the mapping which fields are binary.

## Test

`transfer.TestBugKeysFromABinaryParquetColumnKeepTheirSpaces`.

## Cost

Writers that do not mark their strings, as old Impala does not, keep their padding. Their keys thus differ from those of 0.1.0, so the changelog has the step to take.
