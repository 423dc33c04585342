# B337: `--decimal comma` stored 52.521 as 52521

## How it showed

An independent test of the fixes to imports found it. The latitudes above it had shown their decimal points.

## Cause

The fix of B244 dropped every point that could set thousands apart, and spaces too.

## Fix

The point is dropped only in a column that has shown decimal commas and no decimal point. Elsewhere the line is bad, as in 0.1.0. To refuse it only below a decimal point would miss a first line. Digits with only plain spaces between them stay as they are.

## Test

`transfer.TestBugOnlyItsOwnColumnSettlesAPoint`. Two rows of `transfer.TestBugAPointBetweenThousandsIsNotStoredAsADecimalPoint` asserted the guess.

## Cost

A column of whole numbers must be saved without points between thousands.
