# B66: a disk that was mounted under a running node was called an old copy

## How it showed

Two nodes started before their disks were mounted, and the mounts came while they ran. Restarted on those disks, they called them old copies, and the logs stayed in doubt.

## Cause

The node held its folder open, but found files by their paths. After the mount it wrote a second count to the real disk, which is the sign of an old copy.

## Fix

`disk` does everything relative to the open directory. The node stays on the hidden folder, as a [stand-in](503-b3-stand-in-disks.md), until it is restarted.

## Test

`accidents.TestBugLateMountMakesAGoodDiskOld`.

## Cost

None is expected (not measured).

## Second review

The test fails with the fix undone: the catalog is not served again.
