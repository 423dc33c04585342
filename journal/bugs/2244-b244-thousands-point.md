# B244: A point between thousands was stored as a decimal point

## How it showed

An independent test of files found it. In a file with semicolons and decimal commas, `1.234` was stored as it was. So was `1.234.567` with `--decimal comma`.

## Cause

A point was doubted only once the flag was given, and only one group was known. The layouts without `--key` had no rule.

## Fix

One function reads the numbers of every CSV layout. With `--decimal comma` it drops points, spaces and apostrophes between thousands, except from an IP address.
Without the flag, `52,5` is bad with any separator. `1.234` is bad where the separator is not the comma, unless the file has by then shown decimal points and no decimal comma. To refuse it always would refuse most files of coordinates.

## Test

`transfer.TestBugAPointBetweenThousandsIsNotStoredAsADecimalPoint`.

## Cost

Some files need `--decimal point`: those with tabs or semicolons whose first fractions all have three decimals, and those with a quoted list such as `"1,2"`.
