# B331: a roll gave up on witnesses that were running

## How it showed

A review of the limits found it, by reading. A roll that leaves a node out gave the other nodes 5 s to remember it, and none to those that the writer suspected. After that only the two holders and etcd, which may be on their disks, knew where the log was.

## Cause

Silence for as long as a lease was taken for the end of that lease.

## Fix

The roll asks for as long as the registry has enough of those nodes running. An earlier entry feared that this would stall a server that is cut off from them. So such a server ends its log after 15 s, as it does when it misses its holders.

**What is left.** If those nodes are really down, the log goes on with two machines, as in a cluster of three. To wait there would stop all writes whenever a zone and one more node are down.
[B391](2391-b391-two-nodes-knew-of-a-segment.md) and [B392](2392-b392-a-missed-witness-ended-logs.md) went on from here.

## Test

`sim.TestBugARollGivesUpOnWitnessesThatRun` shows that the server does not go on. It stages no loss.

## Cost

A server that must leave a node out, and misses the running witnesses too, loses its tablets. If every server misses them, that repeats at each roll until they are stopped or replaced.
