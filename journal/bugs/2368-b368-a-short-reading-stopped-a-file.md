# B368: A short reading stopped a file

## How it showed

An independent test of the fixes to imports found it. `spare,offline`, which lacked its last field, was called a second header, and 500 sound lines were left out.

## Cause

The fix of B346 spared only lines that were otherwise good.

## Fix

A line of new names with too few fields is just a bad line. If it is a narrower header, the lines under it are bad for the same reason.

## Test

`transfer.TestBugAShortLineIsBadByItself`.

## Cost

If a second header of new names is narrower than its own lines, and those are as wide as the first header, only it is reported.
