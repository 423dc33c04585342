# B1132: bridges neither wrote nor exited after the masters were recovered

## How it showed

An independent test of the manual ran `recover-master --accept-loss`. The cluster served, and both bridges waited for good.

## Cause

A client is refused by a cluster of another history, with an error that may be retried, since the original may return. A bridge never connects again.

## Fix

When its own client cannot reach the cluster, a bridge tries a new one. If that has been served for about 25 s, the bridge exits with 1.

## Test

`ingest.TestBugABridgeExitsOnceTheMastersAreRecovered`.

## Cost

One call every 2 s.
