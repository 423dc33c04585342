# B274: a table's size was guessed

## How it showed

An independent test of limits and rights found it. A table with a limit of 24 MiB took 97 MiB of random bytes. One with a limit of 8 MiB was refused when its files would have had 114 KiB.

## Cause

Unflushed cells counted at a quarter of their size.

## Fix

Only files count. Servers also report their unflushed bytes, and flush a table while those could take it over its limit. A measured ratio would fail when the data changes.

## Test

`TestATablesSizeIsMeasuredAndNotGuessed`.

## Cost

Near its limit, a table's tablets are flushed up to once a second. Reports and rulings have new fields, which earlier nodes ignore: under an earlier master, unflushed cells do not count.
