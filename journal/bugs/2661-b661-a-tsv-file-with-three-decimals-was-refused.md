# B661: a TSV file with three decimals was refused

## How it showed

A logger's file had volts such as `12.600` beside latitudes such as `52.50001`, and no comma. None of its 20 readings was imported.

## Cause

Only a column's own earlier lines could show that its point is decimal.

## Fix

A file with tabs or bars is read a second time when such a number first comes, and judged as a whole. See [the decision](../1140-what-shows-a-decimal-point.md).

## Test

`transfer.TestBugAFileWithTabsMayShowItsDecimalPointAnywhereInTheColumn`.

## Cost

Such a file is parsed twice, once on one core. `--decimal point` spares that. Pipes and files with semicolons are refused as before.
