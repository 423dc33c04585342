# B1140: a long key counts once for each cell

## How it showed

A test of faults that other systems have reported. 70,000 cells under a key of 4 KiB are refused as too large, and so is a condition on a row of 300,000 small cells.

## Cause

`Cell.Size` has the key, and the limits add that up. Blocks declare their size in the same way, and readers bound it.

## Fix

None yet. It needs the limits of blocks and the memory accounts to change together.

## Test

`tern.TestBugALongKeyCountsOnceForEachCellOfAWrite` is expected to fail.

## Cost

None.
