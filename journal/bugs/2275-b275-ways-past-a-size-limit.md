# B275: a drop or a recovery lifted a size limit

## How it showed

An independent test of limits and rights found it. A table's own admin dropped it and made it again with no limit. A full table took writes while its server was being replaced.

## Cause

The limit is in the table's record, while a grant goes by name. The master summed only the tablets that were served.

## Fix

Dropping a table that has a limit takes admin rights on all tables, like changing the limit.

Servers report a sum of hashes of their tablets' ends, which cancel out only if each key is served once. Otherwise the table keeps its last size, which servers repeat to a new leader, until the leader has summed its rows in the catalog.
A first fix kept the last whole count for a minute, in the leader's memory, and so missed a longer absence and a new leader.

## Test

`TestAFullTableRefusesWritesUntilItHasRoom` and `TestATableDoesNotShrinkWhileATabletIsAway`.
`quota.TestBugATableShrinksIfTheLeaderChangesWhileATabletIsAway` covers the new leader.

## Cost

A table's own admin can no longer drop it if it has a limit. While a tablet of such a table is away, the leader reads the table's rows again and again, for a twentieth of the time. Reports have one more optional field.
