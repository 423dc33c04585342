# B1116: a leader without a quorum looked well

## How it showed

An independent test that followed the manual killed the two masters that did not lead. After 70 s the third still had `tern_master_leading 1`, so `TernNoLeader` could not fire. Its `/healthz` said `ok`, and the console said "All is well". `tern status` said only that etcd had timed out.

## Cause

A term ends when etcd says that its lease has, and without a quorum etcd says nothing. The console and the metrics answer from the monitor's last look, whatever its age.

## Fix

A master that etcd has not answered for as long as a lease lasts fails `/healthz`, does not count as leading, and leaves the cluster's figures out of its metrics. It refuses the status, `tern check`, `tern top` and the console's views, and names the masters that do not answer it.

The write-up suggested going by an overdue lease. But a lease is also overdue while etcd takes over a second to answer, and an operator needs the status most just then. To end the term would cost an election after every short loss of the quorum.

Looks can also fail while the lease holds, as in [B1128](3128-b1128-an-etcd-leader-whose-entries-were-lost.md). So a view that is 15 looks old asks for a person, in the console and in `tern_cluster_needs`.

## Test

`sim.TestBugALeaderWithoutAQuorumShowsItsLastView`, `e2e.TestBugALeaderWithoutAQuorumLooksWell` and `monitor.TestBugAnOldViewSaysThatAllIsWell`.

## Cost

`tern status` still tries until its timeout, since another master may lead or the quorum may return. If the master that is left did not lead, the error is that the leader cannot be reached.
