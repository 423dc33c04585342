# B92: a deleted row's key stayed as a tablet's start

## How it showed

Reviews of the fix in [592](592-b92-deleted-rows-stay.md) found it.

## Cause

Only a merge removes a cut, and nothing told a cut at a deleted row from one that awaits its rows.

## Fix

A split notes whether each cut is a row's key. After `tern compact`, a tablet whose start is so marked, and is no prefix of its first row, is cut again at the shortest prefix of that row. The empty piece is merged into the left neighbour.
So no row changes its tablet or server, and only the usual split and merge are used. Merging the whole tablets was rejected: in a table whose rows expire, all would become one.

## Test

`sim.TestBugADeletedRowsKeyStaysAsATabletsStart`, `sim.TestOnlyACutAtADeletedRowIsMoved`.

## Cost

Catalog rows have a new optional field and orders a new verb, from cluster version 6. A split reads a row for each cut, for at most 0.25 s in all. After `tern compact` the master asks each tablet in turn, and each moved cut pauses its left neighbour as any merge does.
