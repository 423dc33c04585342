# B1015: a longer age limit lost cells at a replica

## How it showed

[The check of the second site](../1545-the-check-of-the-second-site.md) stopped a follower, raised the source's limit from 8 s to an hour, and started the follower 10 s later.
`tern promote --source` said "It has all that its source had". The source had one row, and the promoted table none.

It needs no outage. A fleet's table that goes from 30 days to 90 lost at the second site the readings of as many seconds as the follower was behind. The manual named this as a limit.

## Cause

A replica expires cells by its own clock, under the rule that it last heard of. Nothing that has expired comes back, and the stream has no change for a cell that merely stays.

## Fix

The follower stores each age limit that is lengthened or lifted, together with the alteration. Once it has caught up, it scans the source for that family's cells beyond the old limit, in legs between windows.
Until that is done it reaches no goal. So a planned failover waits or is refused, and an unplanned one says that cells may be missing.

The other way is to hold the replica's expiry at the source's time. That is exact, but it takes a commit of every tablet's row every few seconds, and changes how tablets tell the time.

What that left, until [entry 1570](../1570-a-replica-with-gaps-refuses-reads.md): while the scan runs, a row may lack such cells, or have one a little before the changes around it. A token from the source does not wait for the scan.
A table that is promoted without its source, before it has heard of the longer limit, keeps the old one.

## Test

`sim.TestBugAReplicaHasTheCellsThatALongerAgeLimitSaves`, and `test/sitecheck` on real processes.

## Cost

One scan of the source with a filter of timestamps, for each family whose limit is lengthened. While it runs the lag is up to a leg of 10 s longer.
