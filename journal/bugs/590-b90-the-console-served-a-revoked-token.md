# B90: A master that had lost etcd showed rows to a revoked token

## How it showed
A standby master's link to etcd was cut, and a token was revoked. 20 s later its console showed that token a row written since.

## Cause
The console judged the token by the master's own copy, and then read with the master's certificate. Nobody fences a master, so that copy can be of any age.

## Fix
The row browser reads with its visitor's token, as a gateway does, so the server that has the rows judges it. The other pages ask the leader with calls that only nodes may make. Each first
makes a small call to the leader with the visitor's token.
The master's own `/metrics` and profiles are shown to a token only if etcd has confirmed its copy of the tokens within 5 s, but for the metrics to a token with `--monitor`. Servers and storage nodes go on honouring their copies while the masters are down, as promised.

## Test
`TestBugConsoleServesRevokedToken` and `TestBugCutOffMasterShowsMetricsToRevokedToken`.

## Cost
One more call to the leader for each of the console's questions, with TLS, and connections for each token in use: not measured.
While etcd has no quorum, an admin's token without `--monitor` gets no metrics from the masters, and no token gets profiles. A machine's certificate does.

## Second review
By reading, every page with rows, keys or names of tables is judged by a server or the leader. But 10 s after its revocation, a token was shown the `/metrics` and the profiles of a master that had lost etcd. The limit of 5 s was added for that.

That limit broke the promise that tokens work while the masters are down (P70). Prometheus lost the master that was left, so `TernNodeDown` would name it too. The same test now shows that, and a token with `--monitor` keeps the metrics.
A master that has lost etcd cannot tell whether such a token was revoked since, so it honours its copy, as a storage node does. Metrics name no table and no key.

A sound admin's token got 503 there, which is short of P70. See below.
That a revoked `--monitor` token still sees the metrics of a cut-off master or storage node breaks no promise: docs/security.md already said at 7b6468c that a node which cannot reach etcd keeps its old copy.

## A sound token at a master that has lost etcd

**Fix.** Such a master now asks the leader to list the tokens, with the visitor's token. Only an admin may, and the leader must read etcd to answer. If that succeeds within 2 s, the page is shown.

**Test.** `TestBugCutOffMasterRefusesASoundAdminToken` failed before. It now waits until the standby has started. One that is cut off sooner has never heard of a leader, and still refuses: that failed 5 runs of 18 on busy cores.
`TestBugCutOffMasterShowsMetricsToRevokedToken` is unchanged, and fails if the leader's answer is ignored.

**Cost.** One call to the leader for each such request, after the wait for etcd. A refusal can take 2 s longer.

**Second review.** Nothing broke. With real processes, a master that had lost etcd showed its pages to a sound admin's token alone. It refused a visitor without a token, a false token, a reader's and a table admin's.
It refused one that it had just served, 2 s after that was revoked, and one whose name had been given to a new token. With the leader paused it refused all. A sound token waited about 3 s for a page.
The test with its wait for `/healthz` passed 3 times, and fails at both pages without the fix. The wait leaves out only a master that never learnt of a leader, which is the case below.

## A sound token while etcd is down

**How it showed.** With no leader in reach, a sound admin's token still got 503, though tokens are to work while the masters are down.

**Cause.** A master alone cannot tell whether the others are down, or are up and have revoked the token.

**Fix.** The table servers can tell it. If etcd is up they know of a revocation, and if it is down their copies are what counts. So with no verdict from a leader, the master calls up to eight
of the servers that it last knew of, with the visitor's token. It shows the page if one takes the token and none refuses it. The rights come from its own copy, since a token's rights never change.

**Test.** `TestBugMasterWithNoLeaderRefusesASoundAdminToken` has lost its mark. It now also revokes a second token after the standby is cut off, and that one must be refused.

**Cost.** Such a page can take 2 s longer. A master with TLS has one more watch on etcd. If the only servers that it reaches are cut off with it, it honours their old copies, as their own pages do.
A master that reaches no other node, or has never reached etcd, still refuses the token: it has nobody to ask.

**Third review.** The test fails if the servers are not asked. A master and a server were cut off, a token was revoked, and then etcd was paused. The master showed that token its profiles, as the server did, but no rows and no tables.
It did so though another server was in reach, since a server that cannot ask etcd about an unknown token does not refuse it. That is the old copy which docs/security.md allows a node without etcd, and it now says so.
To ask for most servers would refuse sound tokens whenever two machines of three are down.
