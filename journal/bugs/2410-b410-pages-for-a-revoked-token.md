# B410: a node that missed etcd showed its pages to a revoked token

## How it showed

The fix of [B260](2260-b260-revoked-token-went-on-reading.md) left it. A test cut a storage node off from etcd, and read its metrics with a token that had been revoked.

## Cause

Nobody told storage nodes of a revocation, and only masters asked how old their copy of the tokens was.

## Fix

The leader tells storage nodes too. No node shows its profiles by an old copy.

Metrics stay open at a node that has heard from nobody. It cannot tell a revocation that it has missed from an outage of the masters, and in that outage tokens must work, and scrapers are needed most.

## Test

`e2e.TestBugAStorageNodeThatMissesEtcdShowsItsPagesToARevokedToken`.

## Cost

While etcd is away, profiles of servers and storage nodes need a certificate. A silent storage node delays a revocation's answer by one call's timeout.
