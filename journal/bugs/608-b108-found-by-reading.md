# B108: a huge volume, a slow check, and samples without unflushed rows

## How it showed

All three were found by reading, and then shown by tests. A node with over 1,048,576 files of one volume seemed out of reach, so that volume was never repaired or collected.
`tern check` named unserved tablets only after every file had been read. `SampleRowKeys` gave a new table offsets of zero.

## Cause

A volume's listing was one array, and the codec refuses a longer one. The check has one reply. The samples came from the catalog, which knows only files.

## Fix

- A node answers the keeper's listing in parts of 262,144 entries. The whole must still fit one frame of 320 MiB, and arrive in 10 s.
- If tablets are not served, the check reads files for 30 s at most, and then says that it has not read all.
- The gateway asks each of the table's servers what its tablets have in memory. One that is of an earlier version, or does not answer in 2 s, is left out of the estimate.

## Test

`files.TestBugAVolumeOfAMillionFilesCannotBeListed`, which checks the listing and not a whole repair, `sim.TestBugTheCheckKeepsUnservedTabletsToItself` and `bigtable.TestBugSamplesLeaveOutUnflushedRows`. Each failed before.

## Cost

A large cluster with an unserved tablet cannot have all its files checked. `SampleRowKeys` makes one more call for each server. `store.list` has two new fields, which earlier versions ignore.

## Second review

Only read, and the check's test run. The tables of rights and of mangled input gained a line for the new call, and lost none. A hurried check drops what it has found in the span that it was reading, and says that it has not read all.

A further reviewer cut listings into parts of two entries, and ran 150 random schedules of faults. All passed. With tablets or the catalog unserved, and reads of files or listings held up,
six checks answered within 36 s, and none led to a needless repair. 6,122 calls of `SampleRowKeys` amid writes, splits, flushes and merges all had their keys and offsets in order.
