# B374: stock clients list only the first page of tables

## How it showed

The fix of B151 left it, and it was listed as K28: Google's Go and Python clients list about 60,000 tables, and report no error.

## Cause

They read one page, and a page ended at 4 MiB.

## Fix

Those two get all names at once, unless they name a page size or a token. One that takes only 4 MiB, as Go's does behind `BIGTABLE_EMULATOR_HOST`, then fails with `RESOURCE_EXHAUSTED`, and has no part to take for the whole. Other clients follow tokens, and get pages as before.

## Test

`translate.TestBugAClientThatReadsOnePageMissesTables`. The case of 100,000 tables in `TestAPageOfTablesEndsOnlyWhereItMust` now names the page size that the gateway gives other clients.

## Cost

An answer can have some 7 MB. A Python program that follows tokens, on a channel that takes only 4 MiB, must name a page size beyond 60,000 tables.
