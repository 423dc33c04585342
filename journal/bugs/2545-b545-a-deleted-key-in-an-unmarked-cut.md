# B545: a deleted key stays in a cut that has no mark

## How it showed

[B92](2092-b92-a-tablet-began-at-a-deleted-row.md)'s fix left it.

## Cause

A cut from before its row, or before cluster version 6, looks like one that awaits its rows. A cut that is only a part of a key is not marked either. Nor can tablets merge where the catalog itself is cut. An empty tablet with no shorter key in it has nowhere to move its cut (B574).

Tern can leave such a tablet itself. It moves a cut by a split and then a merge, and if the master loses the lead between them, the next one finds nothing to split and so merges nothing.
An independent test killed the master there, and saw it in 3 runs of 3. Another `tern compact` changed nothing. By reading, a merge that times out does the same. No test in CI takes this route.

## Fix

None. To move every cut that has no row would undo the splits that people make ahead of a load. Small, idle tablets merge by themselves.

## Test

`sim.TestBugADeletedRowsKeyStaysInACutThatIsOlderThanTheRow` is the expected failure.

## Cost

None.
