# B63: the drop of a lost file's keys hung at the second file

## How it showed

Two files of a tablet had no copy left. docs/storage.md says to drop the keys of each. The first drop worked, and the second waited for ever.

## Cause

A deep tablet refused a second drop until a compaction had been committed. Every compaction failed on the file that the drop would have removed.

## Fix

A drop does not wait for compaction while the last compaction of that tablet has failed.

## Test

`TestBugTheDropOfALostFilesKeysWaitsForEver`.

## Cost

None is known.

## Second review

The drop worked after each of the faults of [B62](562-b62-deep-tablet-stopped-recovery.md)'s review. It hung once earlier drops had filled the tablet's 32 KiB of dropped ranges,
which only a compaction clears: `sim.TestBugEarlierDropsBlockTheDropOfALostFilesKeys`. Such a drop is now taken at any size, since it removes a whole slice ([B79](579-b79-drops-waited-for-the-bucket.md)).

A further reviewer dropped ranges until the tablet refused more, at 512 KiB, beside the lost file's keys or among them. The drop of those keys then worked, also after a kill, a move or a split.
The other rows were right after a power cut and after a compaction, and later drops worked. Nothing was found.
