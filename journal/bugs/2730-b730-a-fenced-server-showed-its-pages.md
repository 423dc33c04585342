# B730: a server that had just been fenced showed its pages to a revoked token

## How it showed

A check of the fix of [B453](2453-b453-metrics-for-a-revoked-token.md) cut off a server with a lease of 2 s, and revoked a token once the status no longer had that server. When the revocation had returned, the token still got its metrics and profiles.

## Cause

A node trusted its copy of the tokens for 5 s, and a revocation waited those out only for a node that it had tried to tell. It does not try a fenced server, a master without a lease, or a node that has yet to register.

## Fix

The 5 s are deleted, and so is the wait. A node asks etcd before each such page, and counts only an answer to a question that it asked after the visitor came.

Two other ways were weighed. To wait 5 s at every revocation would fail programs with a shorter deadline. To wait only after a node has left would miss one that has not yet registered.

## Test

`e2e.TestBugAServerThatWasJustFencedShowsItsPagesToARevokedToken`, which failed at both pages.

## Cost

Two reads of etcd and about 40 ms for each scrape or admin's page with a token, beside the read that a node makes each second. A scrape that falls into an outage of etcd of over 3 s gets only `tern_healthy`, where it had 5 s of grace. A revocation is quick again while a storage node is away.
