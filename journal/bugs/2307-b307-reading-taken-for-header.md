# B307: A reading was taken for a header

## How it showed

An independent test of files found it. A reading with the values `speed` and `device` was called a second header, and the 48 lines below it were refused.

## Cause

Two values that were also names were enough.

## Fix

A line whose time has a digit is never a header. Nor is one with a number, unless the key's name stands in its place. `--all-data` settles the rest.

## Test

`transfer.TestBugTotalsAndHeadersAreToldFromData`.

## Cost

None.
