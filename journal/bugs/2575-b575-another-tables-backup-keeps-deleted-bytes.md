# B575: another table's backup keeps deleted bytes

## How it showed

An independent test of storage found a deleted value on disk after `tern compact`, though only another table had a backup.

## Cause

One flush had put both tables into one file. [B561](2561-b561-deleted-bytes-in-shared-files.md) has tablets leave such a file, but a backup keeps its files as they are.

## Fix

None was built. It takes rewriting a backup's files, or copying a table out of shared files before each backup, which then no longer costs only metadata.

## Test

The case "backed up" of `sim.TestBugACompactionLeavesDeletedBytesInASharedFile` is the expected failure.

## Cost

None.
