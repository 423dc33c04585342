# B238: a dead master counted towards the quorum

## How it showed

An independent test of the operator's tools killed one master of three. Within its lease, `tern safe-to-stop` and `tern remove-master` let a second go, and nothing was served.

## Cause

Both went by leases, which outlast a death.

## Fix

The leader calls the masters that are to stay, just before it answers or removes one. For `tern safe-to-stop` it calls the servers too: one that is silent is no other server, and its tablets are not served.
A master can still die just after it has answered.

A second test showed that an answer is not enough. So each master must now take a lease from etcd, and the storage nodes that stay must sync a probe. A drain too counts only nodes that answer
(`sim.TestANodeThatCannotDoItsWorkDoesNotCountBeforeAStopOrADrain`). A storage node that only the servers miss still counts.

## Test

`accidents.TestBugADeadMasterCountsTowardsTheQuorum`, `sim.TestBugANodeThatHasJustDiedCountsBeforeAStop`.

## Cost

A node that takes over a second to answer the leader makes these commands refuse.
