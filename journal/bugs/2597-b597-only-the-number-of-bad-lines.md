# B597: a resumed import compared only the number of bad lines

## How it showed

A reading of B532's fix.

## Cause

One alteration can add a family and drop another. If as many lines turned bad as were mended, those passed for written.

## Fix

The progress file has a checksum of the bad lines' numbers.

## Test

`transfer.TestBugAResumedImportComparesOnlyTheNumberOfBadLines`.

## Cost

An import that left lines out also needs `--force` if further ones have turned bad and none was mended.
