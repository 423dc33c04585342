# B545: a deleted key stays in a cut that has no mark

## How it showed

[B92](2092-b92-a-tablet-began-at-a-deleted-row.md)'s fix left it.

## Cause

A cut from before its row, or before cluster version 6, looks like one that awaits its rows. A cut that is only a part of a key is not marked either. Nor can tablets merge where the catalog itself is cut. An empty tablet with no shorter key in it has nowhere to move its cut (B574).

## Fix

None. To move every cut that has no row would undo the splits that people make ahead of a load. Small, idle tablets merge by themselves.

## Test

`sim.TestBugADeletedRowsKeyStaysInACutThatIsOlderThanTheRow` is the expected failure.

## Cost

None.
