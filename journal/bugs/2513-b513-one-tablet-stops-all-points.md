# B513: one tablet stops all off-site points

## How it showed

The design recorded it as a cost, and it was listed as K49.

## Cause

A point must cover every key of every table, and the tables were those at the end of the round.

## Fix

A point now leaves out the tables that were made during its round, if it would have to wait for them and no table has gone meanwhile. It still has all that was acknowledged before it began.

The rest is open. A point could take the missing keys from an earlier one. But its age would be that of its oldest tablet, its rules and drops could be ahead of those rows, and the collector would have to know of it. That is a new format of points.
The first point after a cold start, and the leader's memory in a collection, are still unmeasured at size.

## Test

`sim.TestBugTablesThatKeepBeingMadePutOffNoPoint`, and `sim.TestBugOneTabletThatCannotBeShippedStopsAllPoints`, which is expected to fail.

## Cost

One more listing of the tables in each round. Tables that keep being dropped as well as made can still put a slow round off.
