# B1295: an interrupt skipped the check of case

## How it showed

An independent test of B1265's fix. After Ctrl-C and `--resume` the table had both `Speed` and `speed`, and all files were called whole.

## Cause

An interrupt ends the wait for earlier files, and the reading of the table's columns. But an import still writes what it has read.

## Fix

One of several files stops before those lines, and the next run checks them. A single file or a pipe still writes them, since a pipe cannot be read again.

## Test

`transfer.TestBugAFileThatIsStoppedAsItWaitsForEarlierColumnsWritesNone`, and the script that showed it.

## Cost

None.
