# B48: A dead disk that nobody wrote to, or one that passed only its probe, was never replaced

## How it showed
In a cluster that was only read, a node on which every call failed with EIO stayed `up`, and nothing was rebuilt. And a disk under a quota was called failing 36 times in five minutes, but never for `--lost-after` on end, so its files kept two copies.

## Cause
Only a failed write marked the disk. The mark went after 10 s if one byte of `probe` could be overwritten, which takes no new room.

## Fix
An error of the disk in a read, or in the scrub, has the disk probed within a second. A node with no room left opens its probe instead of writing it. A sorted file that cannot be opened counts as damaged.

The mark now goes only when the disk has also taken a new file as large as the one that failed, from 64 KiB to 64 MiB. A probation that grows would have kept out a disk that had been mended.
If only larger files fail, the node still comes and goes, and the status asks for a person (B46).

## Test
`TestBugDeadDiskIsNotFoundWithoutWrites` and `TestBugDiskThatPassesItsProbeIsNeverReplaced`.

## Cost
A failing disk is written up to 64 MiB every 10 s, and is back in use up to a second later, plus the time of that write.

## Second review

In the simulation, a disk that had failed for 15 s was back in use 30 s later: also when it was full meanwhile, when etcd had no quorum, and when its node was killed in the trial, which left no file.
Reads that failed for 15 s did not mark a disk that could write. In 48 random kills, pauses, power cuts and losses of quorum, a disk was called failing three times,
each by the older watch for a sync that takes 10 s, and never by this fix.
