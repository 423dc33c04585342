# B1125: one table's erasure waited for another's

## How it showed

An independent test of the operator's tools compacted a table with 10,000 empty tablets, and then a small table with a deleted row whose key was a cut. 90 s later `tern tablets` still showed the key. Alone, it goes in 6 s.

## Cause

One goroutine took the compacted tables in turn, and each to its end.

## Fix

Each table has its own goroutine. They take turns for each step, 32 at once, so a large table holds only one turn. Compactions of the catalog go two at a time, since most tables share a tablet there.

## Test

`sim.TestBugAnErasureWaitsForAnotherTable`.

## Cost

The master holds the lists of tablets of all the tables that it is working on, and not of one. A table with an unserved tablet holds its turn for up to a minute, so 32 such tables slow the others.
