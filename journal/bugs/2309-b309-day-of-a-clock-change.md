# B309: A date on which the clocks change at midnight was refused

## How it showed

An independent test of times and sums in imports found it. `2025-09-07` in Santiago "never came".

## Cause

A date alone was judged as the time 00:00.

## Fix

It is the day's first moment, and so is a spreadsheet's whole day.

## Test

`mapping.TestBugIntervalsAreNoOffsetsAndEveryDayHasAStart`.

## Cost

None.
