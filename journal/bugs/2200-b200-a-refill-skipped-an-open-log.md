# B200: a refill skipped a live server's open segment

## How it showed

An independent test of storage paused a server within its lease, and replaced three disks in turn, each once the last was confirmed. The log was on none of the new ones.

## Cause

A refill trusted a live writer to close the segment, and did not wait for that.

## Fix

Every open segment is copied to a stand-in, so `strandedSegments` is gone. But a copy is not enough: a seal believes only the disks that the segment was written to, so a second new disk would leave its end in doubt.
So the folder is confirmed only when the segment has been closed and copied. If two of its disks are gone already, the copy will do, since the volume may need the confirmation to take a new segment.
Such a copy is never sound for `tern check` or `tern safe-to-stop`.
The first fix counted the disk of a holder that was left out among those two, which a second test found (`replication.TestTheDiskOfAHolderThatWasLeftOutIsNoLoss`).

## Test

`sim.TestBugARefillSkipsTheOpenSegmentOfALiveServer`.

## Cost

A folder is confirmed only after a paused server has woken, or its log has been sealed.
