# B522: a storage node called any address

## How it showed

A reading of B392's fix noted that `store.pass-on` dials whatever address it is given. So did `store.reach`. No write could be lost by that, since the request names a disk, and any other node refuses it.

## Cause

Only the tunnel checked its address.

## Fix

Both read the named node's record, and call only the address in it.

## Test

`store.TestBugANodeCallsAnyAddressThatItIsGiven`, on a network that only counts dials.

## Cost

Each such call reads one key of etcd. A node that misses etcd passes nothing on, and has no say in whether another is out of reach.
