# B401: a series rounded integers beyond 2^53

## How it showed

A reading of the manual listed it as K29. The maximum of a counter of 9007199254740993 was given as 9007199254740992, which no cell held. The table of `tern series` rounded from 16 digits on.

## Cause

Every number became a 64-bit float, and was printed with the fewest digits that give that float back, or with 15.

## Fix

From 2^53 to 10^21 a figure is a float and an integer rest. The sum keeps what each addition rounds off. The rests travel in a field of their own, so older clients read the reply as before, and `Bucket.Min` stays a float in Go. A new type for it would have broken every program.

## Test

`e2e.TestBugASeriesRoundsLargeIntegers`.

## Cost

A bucket takes 80 bytes, not 56. Large numbers are added one at a time. A server that has not been upgraded still rounds. The console's plot draws floats.
