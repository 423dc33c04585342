# B374: stock clients list only the first page of tables

## How it showed

The fix of B151 left it, and it was listed as K28: Google's Go and Python clients list about 60,000 tables, and report no error.

## Cause

They read one page, and take no answer of over 4 MiB.

## Fix

None yet.

## Test

`translate.TestBugAClientThatReadsOnePageMissesTables`, which is expected to fail.

## Cost

None.
