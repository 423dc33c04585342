# B533: totals passed if an underscore followed them in the key

## How it showed

An independent test of clients imported a line of sums by `{device}_{depot}`.

## Cause

The end of the label was found by `\w`, which has `_` and lacks `é`.

## Fix

A word goes on with any letter or digit, and with an underscore unless another field follows that.

## Test

Two cases in `transfer.TestBugTotalsAreKnownByALabelInTheKeyAndByAmountsWithUnits`.

## Cost

None.
