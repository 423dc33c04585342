# B148: an overwritten value returned when the time went back

## How it showed

A review wrote "old" and then "new" at one timestamp, in two files, and let both expire under fast clocks. After `confirm-time` had set the watermark back, a read returned "old".

## Cause

The file with "new" had expired whole and was dropped. The file with "old" stayed for its other cells. That is sound only if the horizon never goes back.

## Fix

A tablet's horizon never goes back within an era, and its row stores it. When the cluster's goes back, the tablet ends the era before it takes a cell that it would hide: see [700](../700-age-counts-while-the-cluster-runs.md).

## Test

`sim.TestNoCellReturnsWhenTheTimeGoesBack`, for a slow boot, a wrong confirmation and old records. With the planted bug "let a tablet's horizon go back with the time" it gets "old".
`sim.TestAMergeAfterTheTimeWentBackLosesAndRevivesNothing` covers two tablets of which one has ended its era.

## Cost

About 12 bytes in the row of a tablet with an age limit, and one pause for a tablet that ends an era. Cells that a wrong time has expired no longer come back when it is corrected: restore a backup's copy.
