# B336: A second header was missed for a digit in a name

## How it showed

An independent test of the fixes to imports found it. With `co2` or `iso8601` in the time's place, the lines below went to the wrong columns.

## Cause

The fix of B307 took any field with a digit for a time.

## Fix

A time begins with a digit or has a year as a word, and is none of the header's names.

## Test

`transfer.TestBugADigitMakesNoTimeAndAGapNoHeader`.

## Cost

None.
