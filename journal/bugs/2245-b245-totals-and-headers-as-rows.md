# B245: Totals and second headers became rows

## How it showed

An independent test of the known suspects imported `Total,124,81`, a second header with new names, and the hour `2027010809` as seconds. All were stored.

## Cause

Each line was judged alone, by its words. Ten digits were always seconds.

## Fix

The import keeps what kind of text each column has had, and its sum. A line with no time is a header if it has names where there were digits, and totals by two of three signs. The sums alone would refuse `c,3` after `a,1` and `b,2`, and the label alone a row named `total`. `--all-data` turns both off.
Digits that spell a date count from 1970 only if that gives a time from 2001 to a year from now.

That left totals that only their label gives away, as under a filtered sheet. A row named `total` is just as ambiguous, so the label and a number now make a bad line.
A line with two of the header's names, or with a byte order mark and no number, is now a header too.

What is left has no fix. Under `id,driver,depot` and `van,ann,north`, the line `vehicle,yard,operator` is a second header to one writer and a vehicle to another.
Both files have the same bytes, so any rule gives them one result. To refuse both is to refuse every line of words, such as `bus,bob,south`.

## Test

`transfer.TestBugTotalsAndHeadersAreToldFromData` and `transfer.TestBugALabelOrTheHeadersNamesGiveALineAway`. `mapping.TestADateInDigitsIsNotTakenForACountInAnyUnit` asserted the year 2034 for the bare number, and now gives it a unit.
`transfer.TestBugASecondHeaderOverWordsBecomesARow` shows what is left, and is expected to fail.

## Cost

The numbers of a file without times are parsed once more. A row without a time that is named `total` or `mean` needs `--all-data`.

## Verdict

It is no fault, and a stated limit. See [the attempts to refute that](../1142-four-arguments-that-nothing-can-be-done.md).
