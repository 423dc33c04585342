# B75: A client that was idle through 256 restarts of a master was shut out

## How it showed

A lone master restarted 260 times while a client was idle. Every node then told that client for good that it was of another cluster.

## Cause

A caller names only its timeline, and the history keeps the last 256.

## Fix

A client that every node turns away sends its cluster's ID and its revision to the addresses that it was given, with the call `history` of [B33](533-b33-a-client-followed-a-copy.md).
It moves on if its revision is from before the oldest timeline that they list. Storage nodes are judged in the same way.

## Test

`sim.TestBugIdleClientIsShutOutAfterManyRestarts`.

## Cost

While nodes answer that they do not serve, each attempt makes one more call to each of those addresses.

## Second review

In the simulation, etcd restarted 260 times while a storage node was off, and while a storage node, a server or the leader was paused; and 600 times with an idle client. The client's first call was a read, a write or
a listing of tables. Every node and client came back.
