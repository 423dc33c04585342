# B491: totals with units or a later label became rows

## How it showed

An independent test of imports and exports imported `north,Total,3` with the key second, `Total,$3` and `Total,100%`. Each became a row.

## Cause

The fix of B245 looked for the label only in the first field, and needed a plain number.

## Fix

The label may also be a field of the key, and the number may have a currency or a unit.
A label in any field would refuse `ann,total,1` where that is a value. For the same reason `mean` and `sum` count only at the start of a line or key.

The first fix refused `summary,sum,7`, whose key only begins with the letters of a label. An independent test found that.

## Test

`transfer.TestBugTotalsAreKnownByALabelInTheKeyAndByAmountsWithUnits`.

## Cost

A line without a time needs `--all-data` if a field of its key is `total`.
