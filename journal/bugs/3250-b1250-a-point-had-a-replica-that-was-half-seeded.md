# B1250: a point had a replica that was half seeded

## How it showed

By reading, while the rest of B1017 was mended, and then in the simulation: a restored site had the replica, and one of its two rows was empty. It was not shown on real processes.

## Cause

A round left out the replicas that were seeding when it *ended*. Servers may have shipped their tablets at any time since it began.

## Fix

A table's record has the last version at which it was partial, or ceased to be. A round leaves out such a table unless it was whole at the round's start.

## Test

`sim.TestBugAPointLeavesOutAReplicaThatWasSeededDuringItsRound`.

## Cost

A new replica may be first in one point later.
