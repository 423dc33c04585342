# B1136: two increments read all of a wide row that lies between them

## How it showed

An independent test of the limits put 20 million columns between two counters of one row. One call that incremented both took 10 s, under the row's lock. Two additions took 2.5 s.

## Cause

Increments, additions, puts of absent cells and a tablet that is ahead of the clock all read the hull of their columns. The fix of B298 was only for deletes, and still read the hulls of eight runs.

## Fix

All of them now use `block.Sparse`. It scans the hull, and after 512 unwanted cells in a row it gives up and scans each half of what is left. So a narrow row still takes one scan, and any number of columns in a wide one take a few each.
A scan for each column would have made an increment of eight neighbours eight reads.

## Test

`block.TestBugAFewColumnsOfAWideRowCostAllBetweenThem` and `block.TestASparseScanYieldsJustTheWantedCells`. The first showed that the first version read on to the end once a single column was left.

## Cost

A few small allocations for each such write. Deleted cells between the columns are still passed one by one, until a merge removes them.
A filter that interleaves distant columns still reads their hull, in a read and in a predicate.
