# B275: a drop or a recovery lifted a size limit

## How it showed

An independent test of limits and rights found it. A table's own admin dropped it and made it again with no limit. A full table took writes while its server was being replaced.

## Cause

The limit is in the table's record, while a grant goes by name. The master summed only the tablets that were served.

## Fix

Dropping a table that has a limit takes admin rights on all tables, like changing the limit.

Servers report a sum of hashes of their tablets' ends, which cancel out only if each key is served once. Otherwise the table counts as no smaller than at its last whole count, for up to a minute.

## Test

`TestAFullTableRefusesWritesUntilItHasRoom` and `TestATableDoesNotShrinkWhileATabletIsAway`.
`quota.TestBugATableShrinksIfTheLeaderChangesWhileATabletIsAway` shows what is left, and is expected to fail.

## Cost

A table's own admin can no longer drop it if it has a limit. While tablets move, a drop of rows can take a minute to make room. A new leader has no earlier count, so a tablet that is away just then is still missed.
