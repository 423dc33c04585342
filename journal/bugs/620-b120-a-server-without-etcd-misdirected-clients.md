# B120: a server that was cut off from etcd sent clients to the catalog's old server

## How it showed

In the schedules with lasting faults, the catalog's server lost its way to etcd, and the catalog was recovered elsewhere. A client that knew no other server could look nothing up for as long as the cut lasted.

## Cause

A client asks the servers that it knows for the directory before it asks its seeds. This server answered from its last copy, which named itself.

## Fix

A server whose last renewal has run out refuses the question as busy, and the client asks the next node.

## Test

`sim.TestBugAServerWithoutEtcdMisdirectsClients`.

## Cost

While etcd is away for longer than a lease, only the masters give the directory. The servers serve nothing then anyway.

## Second review

Its test fails without the fix. Otherwise this fix was read, and met only the schedules with lasting faults. Clients of an earlier version were not tried.
