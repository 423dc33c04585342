# B289: requests to a bucket were cancelled at 2 s

## How it showed

An independent test of backups delayed large reads and listings by 2.5 s. Compactions, points and restores all failed.

## Cause

After 2 s a probe read an object that usually does not exist, and "no such key" counted as a store that hangs.

## Fix

One function says whether an outcome shows a store that works, for requests and probes alike.

## Test

`s3.TestBugALargeRequestMayTakeLongWhileTheStoreAnswersOthers`.

## Cost

None.
