# B282: HTTP writes failed through balancers and some proxies

## How it showed

An independent test of clients found it. Through a balancer that takes servers in turn, as the chart's Service does, every write got 502. Through Go's reverse proxy, every write by curl got an empty reply.

## Cause

A redirect's secret was known only to the server that had the rows. And curl's redirect is a byte short, so that it fails without `-L`; the proxy dropped such an answer.

## Fix

The secret ends in a digest of its server's address. Another server finds that address in its list of servers, and passes the secret on by `http.confirm`. A confirmation that is passed on proves what it did before: that the caller waited after the redirect was sent. Affinity in the chart would have mended only the chart.

A request that shows a proxy gets a whole redirect. So does every redirect but a write's first. The short one is padded, so that a proxy which does not show itself has sent the head before it meets the break.

## Test

`sim.TestBugAnHTTPWriteFailsThroughABalancer` and `e2e.TestBugCurlCannotWriteThroughABalancingProxy`.

## Cost

One call between servers for a redirect that is followed elsewhere. Behind a proxy that shows itself, curl without `-L` gets the 303, prints that nothing was written, and exits with 0, as it does for any redirect.
