# B453: a node that hears nobody shows its metrics to a revoked token

## How it showed

The fix of [B410](2410-b410-pages-for-a-revoked-token.md) left it. A test cuts a storage node off from etcd and from all callers, revokes a token, and reads the node's metrics with it.

## Cause

The node goes by its last copy of the tokens.

## Fix

Given up. The node gets the same messages, none, whether the token was revoked behind the cut or not. In the second case the token must go on working, since tokens outlast an outage of the masters, and that is when scrapers are needed. For the revocation to wait instead, it would have to wait for ever for each dead node.

A second reader tried a copy of the tokens that runs out, which locks scrapers out of every long outage, and asking other nodes, which the test's cut prevents too.

## Test

`e2e.TestBugAStorageNodeThatHearsNobodyShowsItsMetricsToARevokedToken` is the expected failure.

## Cost

None.
