# B135: a late master's timeline stalls a cluster that serves

## How it showed

In [run 89002](../e2e/promises/runs.md), all three masters were started together. Two were ready after 3.1 s, and the cluster served. When the third was ready, 1.6 s later, reads and writes stalled for up to 1.51 s. No answer was wrong.

## Cause

A master that starts from its own folder without catching up proposes a timeline, even if the others have just confirmed one. A server answers only callers of its own timeline.
So a client that has moved to the new one waits for each server that has not. That the third master proposed is inferred from the clients' errors. Why two servers took 1.2 s to follow is not known.

## Fix

It is open, and no fix was tried. The proposal is what has the storage nodes check records that came from a disk, so leaving it out risks lost writes.

## Test

`sim.TestBugALateMastersTimelineStallsAServingCluster` is an expected failure. It makes the proposal itself, and makes one server late by cutting it off from etcd for 2 s.
A read then waits over a second. With the same cut and no proposal, it does not.

## Cost

None.
