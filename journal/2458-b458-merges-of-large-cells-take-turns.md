# B458: a long merge with one huge cell stops other merges of large cells

## How it showed

An independent test of B442's fix compacted a table with one cell of 40 MB at 1 MiB/s. Another, with cells of 6 MB, refused puts for 76 s. 0.1.0 did not, but passed its memory (B266).

## Cause

A merge keeps its room until it ends.

## Fix

None yet. The merge and its writer would have to shed their buffers after a huge cell, and a parked block be charged only when it is loaded.

## Test

`tablet.TestBugAMergeKeepsItsRoomAfterItsHugeCell` is the expected failure.

## Cost

None.
