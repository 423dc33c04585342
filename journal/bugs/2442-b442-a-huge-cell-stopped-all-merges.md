# B442: one merge of a huge cell stopped other tables' writes

## How it showed

An independent test of the core compacted a table with one cell of 40 MB, while others took cells of 3 MB. A table of tiny cells refused every put for a minute. [B266](2266-b266-merges-of-large-cells.md)'s fix had caused it.

## Cause

A merge kept all the room for large cells until it ended. Merges that waited for room held the workers, so no tablet was merged.

## Fix

A merge takes at most three quarters of the room. A background merge that finds none gives up its worker, and comes after the other tablets.

Giving the room back after each huge cell was considered. A parked block can head its input for the whole merge, and the writer keeps its buffers, so that would often have freed nothing.

## Test

[B458](2458-b458-merges-of-large-cells-take-turns.md) has replaced this fix and its test.

## Cost

A background merge of huge cells that meets another begins again later.
