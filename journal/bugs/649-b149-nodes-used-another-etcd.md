# B149: nodes shared their calls between two different etcds

## How it showed

An outside etcd advertised an address at which, for the nodes, another etcd answered, as `localhost:2379` may. From about five seconds on, 12 of 15 writes failed, and the other etcd got 174 keys.

## Cause

Nodes follow the addresses that etcd lists, so that all masters can be replaced. The roll call took any member that answered there.

## Fix

An address that was not given in `--etcd` is used only if its member has the etcd cluster ID of the list that named it, and the record of the node's own cluster.
Neither is enough alone: two etcds with default settings share their IDs, and a restored snapshot shares the record. The verdict is kept for as long as the same member answers there.
When nobody answers, the client falls back only on addresses that were given or have passed.
At first that stranded a node which had slept through the replacement of all masters and a restart: the new master refused its roll call, for the old timeline, and so was never checked.
`TestBugStoreThatMissedTheReplacementOfAllMastersIsStranded` caught it. Such addresses are now checked without the timeline.

## Test

`etcd.TestAClientUsesNoOtherEtcdAtAnAdvertisedAddress`, for an empty etcd, one with the same IDs, and one with the same records.
With two real etcds and 15 writes, 82e4e8d6 failed 9 and left 29 keys in the other etcd. This version failed none, and left none.

## Cost

One connection and one read for each node and each address that it learns. A node follows no new address until it knows its cluster.
