# B241: An interval was taken for a time with an offset

## How it showed

An independent test of times and sums in imports found it. `2025-06-10 17:00-18:00` was stored 20 hours late.

## Cause

Three paths took any offset that Go parses.

## Fix

All refuse an offset that no zone has. Two times of day after a space, with no seconds and up to 12 hours apart, are bad unless `--time-zone` has that offset. Then both readings agree.

## Test

`mapping.TestBugIntervalsAreNoOffsetsAndEveryDayHasAStart`.

## Cost

A true offset in that spelling, such as `22:00-05:00`, needs its zone, a `T` or seconds. `T08:00-09:00` is still read as ISO 8601 says.
