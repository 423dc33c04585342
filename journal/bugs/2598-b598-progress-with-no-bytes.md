# B598: a progress file with cells and no bytes was believed

## How it showed

A lead from reading the code: a progress file with `"bytes":null`.

## Cause

That reads as zero. An import began again with the old count of cells, and an export whose progress had no checksum cut its file back to nothing.

## Fix

Such a file, or one with a negative length, is refused as damaged.

## Test

`transfer.TestBugProgressOfAnotherClusterOrWithNoBytesIsBelieved`.

## Cost

None.
