# B453: a node that heard nobody showed its metrics to a revoked token

## How it showed

The fix of [B410](2410-b410-pages-for-a-revoked-token.md) left it. A test cuts a storage node off from etcd and from all callers, revokes a token, and reads the node's metrics with it.

## Cause

The node went by its last copy of the tokens. So did a master for a monitor's token, and a fenced server.

## Fix

The node gets the same messages, none, whether the token was revoked behind the cut or not. So no design gives a sound token all metrics through an outage and a revoked one none. This was first given up for the scrapers' sake. Now the revoked token decides.

After 5 s without word from etcd, a token gets only `tern_healthy`, which `/healthz` tells anybody. So does a token that the node cannot look up, as after a restart in the outage.
A prototype answered 503, which makes every node look dead in an outage of the masters. A revocation that could not tell some node waits out those 5 s, and so need not wait for ever for a dead one.

Three things came with it:

- A scrape waits 3 s at most for a frozen etcd, or Prometheus would time out.
- A master no longer takes table servers' word for its metrics, since their copies may be as old. The leader's still counts.
- A node that is cut off from etcd alone would have lost its alerts in silence, `tern_server_joined` among them. So `TernNodeDown` also fires for a node whose only metric is `tern_healthy`. `TernNoLeader` fires by absence, as before.

For its other pages a master still takes the servers' word, which B90 requires. Without a leader those show nothing but the profiles of `--pprof`.

B730 has since replaced the 5 s by a question to etcd for each page, and B731 has ended the asking of servers.

## Test

`e2e.TestBugAStorageNodeThatHearsNobodyShowsItsMetricsToARevokedToken`, which was the expected failure, `TestWithoutAQuorumEveryNodeGivesATokenOnlyItsHealth`, and a case in `deploy/alerts_test.yml`.
Three tests required all metrics for a sound token at a node without etcd, and now require `tern_healthy`. P70 is reworded.

## Cost

Scrapers with a token lose the other metrics while the masters have no quorum. Those with a certificate do not. A revocation takes 5 s while a node is away.
