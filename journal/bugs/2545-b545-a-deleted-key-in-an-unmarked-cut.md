# B545: a deleted key stays in a cut that has no mark

## How it showed

[B92](2092-b92-a-tablet-began-at-a-deleted-row.md)'s fix left it.

## Cause

A cut from before its row, or before cluster version 6, looks like one that awaits its rows. A cut that is only a part of a key is not marked either. Nor can tablets merge where the catalog itself is cut. An empty tablet with no shorter key in it has nowhere to move its cut (B574).

Tern can leave such a tablet itself. It moves a cut by a split and then a merge, and if the master loses the lead between them, the next one finds nothing to split and so merges nothing.
An independent test killed the master there, and saw it in 3 runs of 3. Another `tern compact` changed nothing. By reading, a merge that times out does the same. No test in CI takes this route.

## Fix

The mark is gone. After `tern compact`, every cut that is no prefix of a live row moves up to one, and an empty tablet merges leftwards. A cut of the catalog that is in the way is removed first.
See [1180](../1180-a-salt-a-file-for-each-table-and-no-marks.md).

## Test

`sim.TestBugADeletedRowsKeyStaysInACutThatIsOlderThanTheRow`, `sim.TestBugAHalfMovedCutStays` and `sim.TestBugADeletedRowsKeyStaysWhereTheCatalogIsCut`.

## Cost

A compaction undoes splits that were made ahead of a load, which undoes B574 and costs only time. Where the catalog was cut at the key, etcd's own log has it until that is rotated.
