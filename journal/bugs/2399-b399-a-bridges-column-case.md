# B399: A bridge made a column `Speed` beside an import's `speed`

## How it showed

The fixes of B247 and B338 recorded it as left. An import also made `speed` beside `Speed`, if its file had the lower case.

## Cause

A bridge did not look at the table, and an import compared only names with capitals.

## Fix

Imports and bridges have one rule: a record is bad if the table has one of its columns only in another case. A bridge sets it aside, and a replay with either flag writes it.
The sample is taken at the first record, since a bridge is often started on an empty table.

## Test

`ingest.TestBugABridgeMakesNoColumnBesideAnImportsInAnotherCase`.

## Cost

A feed that is meant to have both spellings needs `--keep-case`. As for an import, a column that the sampled rows lack is not seen, nor any by a token that may only write.
