# B574: `tern compact` merged the tablets of an emptied table

## How it showed

An independent test of storage compacted a table whose rows had expired. Its 12 tablets on three servers became one. No release had this.

## Cause

B92's fix moves a cut off a deleted row, up to the next row. A tablet with no row was merged away.

## Fix

An empty tablet is cut at the shortest key within it, so it stays, on its server. If each such key would give the deleted one away, its cut stays (B545). A first fix merged those, which still undid splits at consecutive keys.

## Test

`sim.TestBugACompactionMergesTheTabletsOfAnEmptiedTable`, `sim.TestBugACompactionMergesEmptyTabletsWithConsecutiveStarts`.

## Cost

The cuts still move, also with `--automatic=false`. Most of an empty tablet's range can pass to its left neighbour: cuts at `k100` and `k200` become `k2` and `k3`.
