# B1060: a cell that was copied early pushed a version out of a replica

## How it showed

It was found by reasoning about the rest of [B1015](3015-b1015-a-longer-age-limit-lost-cells-at-a-replica.md), and the simulation showed it at the first try.
A family keeps two versions, and its age limit is lengthened. A column has versions 10 and 3. The source deletes 10 and puts 5, just before the follower scans it for old cells.
The source then has 5 and 3. The replica had only 5, for good, and its tokens were consistent.

## Cause

The follower wrote what it had scanned at once, ahead of its place in the stream. With 10 still there, 5 pushed 3 out. The delete of 10 came next, and nothing that has expired comes back.
A first copy is safe from this only because no rule counts versions during it.

## Fix

Scanned cells wait in memory until the replica has passed the end of the scan. Those that a window drops, deletes or writes meanwhile are left out. [Entry 1570](../1570-a-replica-with-gaps-refuses-reads.md) has the other options.

## Test

`sim.TestBugCellsThatAreCopiedAgainPushNoVersionOut`, and `replica.TestRescuedCellsLeaveAReplicaAsItsSourceIsWheneverTheyWereRead`.

## Cost

Up to about 256 MiB more at the follower while it copies such cells, and a round of the stream for each such amount.
