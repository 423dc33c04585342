# B135: a late master's timeline stalls a cluster that serves

## How it showed

In [run 89002](../../test/promises/runs.md), all three masters were started together. Two were ready after 3.1 s, and the cluster served. When the third was ready, 1.6 s later, reads and writes stalled for up to 1.51 s. No answer was wrong.

## Cause

A master that starts from its own folder without catching up proposes a timeline, even if the others have just confirmed one. A server answers only callers of its own timeline.
So a client that has moved to the new one waits for each server that has not. That the third master proposed is inferred from the clients' errors. Why two servers took 1.2 s to follow is not known.

A running client had two more reasons to wait. It stayed in the old timeline while any node that it asked was still there. And it asked for the directory only when the catalog refused it, so a late catalog's server kept it from asking at all.

## Fix

The proposal stays. The late master may have voted in Raft from an old disk, or have a copy that hangs, and only a new timeline shows either. To leave it out, every other master would have to prove
that it has had nothing from an earlier run of this one, and Raft's streams do not name their run. So the change of timeline was made to wait for no single server:

- A server that gets a client's call from a timeline that it does not know asks etcd, as before. After 20 ms it also asks its storage nodes. If those in half of the failure domains answer it, and vouch for the caller's timeline,
  that one directly follows its own, and it serves the caller. A copy of the cluster has storage nodes of its own, so its clients are refused as before. The server's reads and writes still pass the fence, and it takes no order in the new timeline.
- A client that is offered a new timeline has each node that is still in the old one ask likewise. A node whose storage nodes have moved on does not hold it back.
- A client asks for the directory when a server refuses even to say where a tablet has gone.

Storage nodes answer a server of the last timeline for 3 s, as before. One that misses etcd for longer is cut off, and its tablets wait.

## Test

`sim.TestBugALateMastersTimelineStallsAServingCluster` is unchanged, and now passes. `TestBugALateServerHoldsARunningClientInTheOldTimeline` makes each server late in turn. Both failed before.
For the opposite, `TestAServerThatMissesEtcdAdmitsNoTimelineThatItsStorageNodesLack`.

The fault of run 89002 was dealt again with real processes, but on three shared cores, where requests stalled for 3.6 s before any fault. So that run shows nothing either way, and the 1.2 s of the first remain unexplained.
On eight cores, at 89eb9fa, it was followed by no stall. But no master was late in [that run](../../test/promises/runs.md#17-during-the-fifth-series-of-fixes-part-2-and-b135s-fault), so it did not meet the case.

## Cost

Two new fields in the call `history`, which earlier versions ignore. Clients and servers of those still wait. While a server is late, it makes a few more calls to storage nodes, one round at a time. Speed was not measured.

## Review

A tablet's server was cut off from etcd just before one or two proposals, and lost its lease after 0.3 s, after 2 s or by itself. One client wrote, and another read each write back.
In those 18 simulated runs, which were not kept, no read was stale.
