# A gateway with nothing to lend

## Problem

The Bigtable gateway forwards what its server does not own. If it did so as a node, each of its two dozen handlers would have to know the
rights that it needs, and one slip would open every table. Its client also works for nobody in particular: callers share look-ups, and small
writes share calls.

## Options

1. Judge in the gateway, and forward as a node. That is two lists of rights to keep alike. And a server that is cut off from etcd, and fenced,
   would go on forwarding for tokens that have been revoked.
2. Forward as a node, with the caller's token in each frame. Whatever loses the token on the way, as a shared call would, runs with every right.
3. Give each token a client of its own, with that token and no certificate.

Only the third was built.

## Choice

The third. Handlers are made for each call around the caller's client, and there is no other within their reach. The gateway checks only
that a token exists, so that strangers cannot make it hold anything.

It costs a cache of locations and a pool of connections for each token in use at a gateway, until that token is revoked; and writes under
different tokens do not share calls. That suits a token for each service. It would not suit one for each device, which the limit of 1,024 rules out.

## Wrong guesses

None found. Google's Go client and both Python ones needed no change to the gateway but TLS and one header.

## Later details, as of cluster version 7

All is closed unless it is listed, in `internal/rpc/wire/rights.go` for calls and `internal/app/node/pages/pages.go` for pages. `test/e2e/rights_test.go` asks
a running cluster for all that it answers, and tries each as twelve callers, so it meets a new call without being told.
`test/e2e/attacks_test.go` makes the attacks, and `test/e2e/webpages_linux_test.go` makes those of a web page at every port that the kernel lists for a node. `.ci/run fuzz` runs every fuzzer: of the greeting, the frames, every handler of both APIs and of the
calls between nodes, the pages, the answers that a client reads, and the formats within them.
