# B55: a leader that missed two storage nodes recovered no server

## How it showed

A firewall rule kept the leading master from two of three storage nodes, and a server died. Its log was never sealed, though the other master reached everything.

## Cause

`cutoff` asked only whether the leader reached the servers.

## Fix

In each round the leader also calls the storage nodes. If for five rounds it reaches fewer than two running nodes of some volume, it asks the other masters what they reach, and
resigns if one lacks less or cannot say. So storage nodes that nobody reaches cause no election. A master that has resigned for this waits 1 s at each election of the next five
minutes, so that two such masters do not pass the post to and fro.

Meanwhile, and if no master is better off, a seal that fails for want of storage nodes is tried by a server (`control.Seal`). Any number of callers may seal at once.

## Test

`sim.TestBugALeaderThatMissesTheStorageNodesRecoversNobody`, `sim.TestAServerIsRecoveredThoughEveryMasterMissesTheStorageNodes`, `sim.TestTheMasterThatReachesEverythingComesToLead`,
and for the opposite `sim.TestStorageNodesThatNobodyReachesCostNoLeaderAndNoReader`.

`sim.TestWithoutAFenceThereIsNoRecovery` kept the fence from being made by cutting the masters off from two storage nodes. A server now makes it then, so the test also loses every
call to fence those two, whoever makes it. It requires what it did before.

## Cost

One call from the leader to each storage node every 2 s. A round takes 2 s longer while a storage node is silent. An election can take 1 s longer after such a resignation.

## Second review

Attacked in the simulation. Two faults were found and fixed, and each test failed first:

- A leader that missed one node of a volume, while another's disk had failed, recovered nobody: two nodes answered, so no server was asked. Now a server tries any seal that fails
  while the leader misses a running storage node (`sim.TestAServerIsRecoveredThoughTheLeaderMissesOneStorageNodeAndAnotherFails`).
- A leader that missed two nodes took turns, for as long as the cut lasted, with a master that reached only etcd: ten resignations in five minutes. Now a master that cannot be asked
  gets no turn while a server can seal (`sim.TestALeaderThatMissesStorageDoesNotTakeTurnsWithAMasterThatNobodyReaches`). A master of an earlier version cannot be asked either.

The change to `sim.TestWithoutAFenceThereIsNoRecovery` is right: its premise is that only one node has the fence, and its demands are the same.

Still open: while every master misses two nodes of a volume, it is not repaired and no garbage is collected. If they miss most failure domains, they answer no call about tables.
A cure would relay the keeper's calls and the vouching through servers, and has not been tried. `sim.TestBugMastersThatMissTwoStorageNodesDoNoChores` and `sim.TestBugMastersThatMissTwoStorageNodesRepairNothing` are expected failures.

## Through other nodes

**Fix.** When no other master does better, a leader that misses two nodes of a volume, or [most servers](556-b56-the-masters-missed-the-catalog.md#through-the-storage-nodes), lets its pool of connections use relays, as a client's does.
Any server or storage node that it can dial will do. So every call goes round the cut, and the keeper, the collector and the vouching need no code of their own. With TLS, no client is relayed to a storage node.

**Test.** `sim.TestBugMastersThatMissTwoStorageNodesDoNoChores` and `TestBugMastersThatMissTwoStorageNodesRepairNothing` are unchanged, and now pass. `TestMastersThatReachOnlyOneStorageNodeDoTheirChores` has both cuts at once.
`e2e.TestOnlyNodesAreRelayedToAStorageNode`.

**Cost.** Chores wait for the five rounds, and some seconds more. For the rest of its term the leader works round any cut in that way, and does not make way for a master that has since come to reach more. Speed was not measured.
