# B395: safe-to-stop counted on a storage node that the servers missed

## How it showed

An independent test of [B238's fix](2238-b238-a-dead-master-counted.md) noted it. With one node out of a server's reach, `tern safe-to-stop` let a second go, which leaves that server's log one copy.

## Cause

Only the leader called the storage nodes.

## Fix

Every server calls the nodes that share a volume with the one to stop. A node counts only if each server says that it has answered.

## Test

`sim.TestBugAStorageNodeThatAServerMissesCountsBeforeAStop`.

## Cost

About 16 calls for each server, and up to 3 s more if one is silent.
