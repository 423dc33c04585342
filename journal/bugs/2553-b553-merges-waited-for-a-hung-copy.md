# B553: merges that waited for a hung off-site copy took all workers

## How it showed

An independent test of the operator's tools restored a table, and let the copy's bucket hang before the files were fetched. Another table of that server then refused puts.

## Cause

The restored table's merges read the copy, and held every worker meanwhile.

## Fix

Tablets that have unfetched files are merged apart from the others, by one worker of their own.

## Test

`sim.TestBugMergesThatWaitForAHungCopyTakeAllWorkers`.

## Cost

Until they are fetched, restored tablets are merged one round at a time, and a server may run one more merge than before.
