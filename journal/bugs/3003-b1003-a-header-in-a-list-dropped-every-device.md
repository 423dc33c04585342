# B1003: a header in a list of prefixes dropped every device

## How it showed

A list with a second column, as in `d3#,asked`, dropped nothing, said that it had, and was on record. By the same rules a header `device` above `device-7#` is a prefix, and drops all devices.

## Cause

Each line was judged alone, and a comma only at its end.

## Fix

A comma or semicolon anywhere stops the command, and so does a line that is the beginning of another. That also finds most long lists without separators, by `truck-7` beside `truck-70`.

## Test

`cli.TestABadListOfPrefixesGivesNoRowsAndNamesTheLine`.

## Cost

Keys with commas need `\x2c`. Drops that are repeated after a restore can be nested, and the longer lines must then be deleted. A header that begins no listed prefix is still taken for one.
