# B367: One decimal comma refused sound lines

## How it showed

An independent test of the fixes to imports found it. Below one quoted `"1,2"` in a file with commas, every latitude like `52.521` was bad, though its column had shown `52.52`.

## Cause

Since B345, a decimal comma anywhere makes a column prove its decimal point. But that proof was not noted in files with commas.

## Fix

It is noted with any separator.

## Test

`transfer.TestBugACommaElsewhereLeavesASettledColumnAlone`.

## Cost

A lookup for each number with a point in such files.
