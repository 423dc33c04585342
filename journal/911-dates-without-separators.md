# A date without separators is refused in any unit

## Problem

[901](901-the-check-of-ingest.md) left a silent misreading: `20270108090000` was in 2612 with `--time-unit ms`, and in 1970 with `us`.

## Options

- Read it as a date. That guesses, and against the user's flag.
- Refuse every number that gives an unlikely year. That refuses old records, and misses `202701080900`, which in `ms` is in 1976.
- Refuse a bare number that spells a date.

## Choice

The last, with the year first or last, and with or without a time of day. A unit after the number settles it. There are two exceptions:

- Ten digits with `--time-unit s` are seconds. From 2032 on, some true readings will spell a date and an hour, and a bridge must not set those aside. So `2027010809` is still read as a time in 2034.
- In the layouts of an export, `--time-unit us` is believed, since earlier exports must come back whole.

The price is that a few true counts are refused too, such as some milliseconds of 1973 to 1985, or since a device's start.
`mapping.TestADateInDigitsIsNotTakenForACountInAnyUnit` failed before the change.

## Wrong guess

That a flag settles every bare number. The message for a missing unit invites the user to try one.
