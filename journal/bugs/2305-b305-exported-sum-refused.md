# B305: Some exported sums could not be imported

## How it showed

An independent test of times and sums in imports found it. The eight bytes of a sum spelt `12345678`, and the import refused that line of the export.

## Cause

The export wrote an aggregate's bytes as text, and the import doubts eight digits.

## Fix

The export escapes all eight bytes if they spell a number. For earlier exports, the message names `--escaped`.

## Test

`transfer.TestBugAnExportHasNoFormulaAndItsSumsComeBack`.

## Cost

An export describes its table once more.
