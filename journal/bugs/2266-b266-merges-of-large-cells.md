# B266: a merge of large cells took a server past its memory

## How it showed

An independent test of the engine overwrote a cell of 100 MiB twelve times. The merge took the server to 2,500 MiB, where it may have 1,824.

## Cause

A merge held a block of every input, and nothing counted those, or the merges that ran at once.

## Fix

A merge opens blocks of over 4 MiB one at a time, keeps only their keys, and reads each value again when its turn comes. Merges also charge their large blocks to a shared budget, with the accounts that reads use.
Merging fewer files at once was rejected: it needs files in between, and every policy would have to know the sizes of blocks.

## Test

`tablet.TestBugAMergeHoldsOneHugeCellAtATime`, `tablet.TestBugMergesOfHugeCellsTakeTurns`.

## Cost

A merge reads such cells twice, and merges of very large cells take turns.
