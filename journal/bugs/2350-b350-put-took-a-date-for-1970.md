# B350: `--timestamp 20270108` meant a time in 1970

## How it showed

An independent test of the fixes to imports suspected it from the code. HTTP refused the same text.

## Cause

The command line had its own copy of the parser, without that check.

## Fix

Both use `rowtext.ParseTimestamp`.

## Test

`e2e.TestBugPutTakesNoDateForMicroseconds`.

## Cost

Such a number needs `us` after it.
