# B50: a storage node that kept its lease but could not be reached stopped all recovery

## How it showed

After a power cut one storage node came back behind a firewall that let it reach etcd. No log was sealed, so nothing was served, and the node was never replaced.
The same happened if only the masters missed it, or only the other storage nodes.

## Cause

A node counted as away only if its lease had ended or its disk was failing.

## Fix

`files.Node` also counts for how long a node has not answered, in calls that most of the nodes asked did answer. So a master that is cut off from most blames none. The seal and the keeper
both feed that, and both go by it. When a seal's mends fail, it asks the nodes whether they reach one another, and after 10 s goes on without one that the other two miss.
Such a node counts as a loss, as one that is off does, with the checks of [B8](508-b8-log-tail.md).

The keeper asks the same question when a repair fails or is slow, so a node that only other storage nodes miss is replaced too.

## Test

`sim.TestBugUnreachableStoreStopsRecoveryAfterAPowerCut`, `sim.TestBugOneUnreachableStorageNodeStopsRecoveryAfterAPowerCut`, `sim.TestBugUnreachableStoreIsNeverReplaced`,
`sim.TestANodeThatOnlyItsPeersMissIsReplaced`, and
for the opposite `sim.TestAMasterThatMissesMostStorageNodesReplacesNone`.

## Cost

One new call between nodes. A node that only the leading master misses for `--lost-after` has its copies rebuilt elsewhere, though servers could use it.

## Second review

The four tests of the bug fail once silence and the word of peers are no longer counted. In eight simulated runs, pauses and cuts shorter than `--lost-after` had no node replaced.
