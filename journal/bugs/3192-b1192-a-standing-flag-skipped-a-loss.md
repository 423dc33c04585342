# B1192: a bridge that always had `--trust-offsets` skipped a loss

## How it showed

[The check of Kafka's offsets](../1210-the-check-of-kafkas-offsets.md) found it by reading. Such a bridge exited once at an accepted loss, and went on when its supervisor restarted it.

## Cause

Nothing told a flag that answers the error from one that has always been there, as Kafka before 2.8 requires.

## Fix

An offset says whether its bridge had the flag. If so, the flag settles neither a later loss nor a doubtful move, and the operator must set the group's offsets.
A flag with a value that names the loss was the other option. It would have broken the documented command for everybody.

## Test

The rows "a loss finds the flag given" and "the bridge always has the flag" of `kafka.TestWhereABridgeBeginsInSpecialCases`.

## Cost

Whoever leaves the flag on after one loss needs `--reset-offsets --to-current` at the next. An offset of cluster version 7 does not say, unless its broker had no topic IDs, so the first run after the upgrade is not covered.
