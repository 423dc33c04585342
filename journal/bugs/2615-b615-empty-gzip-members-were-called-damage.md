# B615: a .gz file with a run of empty members was called damaged

## How it showed

An independent test of the fix for B607 appended to a file with `gzip >>` each minute, with no lines for two hours. The import called it damaged, and wrote nothing. It was in no release.

## Cause

B607's reader returned no bytes and no error for each empty member. Go's buffers give up after 100 such reads.

## Fix

It reads on until it has bytes or an error. The reader of `.bz2` already did.

## Test

`transfer.TestBugACompressedFileWithEmptyMembersIsCalledDamaged`, for both formats.

## Cost

None.
