# B269: A CSV export's text ran as formulas

## How it showed

An independent test of files found it. A spreadsheet showed the value `=1+1` of an export as 2.

## Cause

The export had a writer of fields of its own, without the guard of HTTP's.

## Fix

Both use `rowtext.AppendField`. A Parquet export, which was made from the lines of CSV, has plain fields.

## Test

`transfer.TestBugAnExportHasNoFormulaAndItsSumsComeBack`.

## Cost

A reader of CSV that knows no escapes sees `\x2b49` for `+49`.
