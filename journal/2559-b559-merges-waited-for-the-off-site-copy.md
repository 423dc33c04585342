# B559: merges that waited for the off-site copy held up other tables

## How it showed

An independent test of operations hung the reads of a restored table's files. Writes to another table of that server were refused in spells.

## Cause

The restored tablets' merges held all of the server's places for compaction.

## Fix

Tablets with unfetched slices have places of their own.

## Test

`sim.TestBugMergesThatWaitForTheOffsiteCopyHoldUpOtherTables`.

## Cost

Until a restore is fetched, a server can run twice as many merges at once.
