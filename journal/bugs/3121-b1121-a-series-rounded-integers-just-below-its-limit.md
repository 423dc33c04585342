# B1121: a series rounded integers just below its limit

## How it showed

A test of faults that other systems have reported. The minimum of 999999999999999999997 and 999999999999999999999 was `1e+21`.

## Cause

Whether a number is kept exactly was asked of its nearest float, with "less than 1e21". For integers within about 65,000 of that, the nearest float is 1e21 itself.

## Fix

The limit is inclusive, both where the rest is kept and where it is printed.

## Test

`reduce.TestBugAnIntegerWhoseNearestFloatIsTheLimitKeepsItsRest` and `rowtext.TestBugAnIntegerJustBelowTheLimitIsWrittenInFull`.

## Cost

None.
