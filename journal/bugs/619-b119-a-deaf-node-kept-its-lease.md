# B119: a node that could not hear etcd kept its lease

## How it showed

In the schedules with lasting faults, nothing passed from etcd to the leader, or to a server. The server refused every request, the leader could change nothing, and nobody took the place of either.

## Cause

The node's renewals still arrived, so its lease never ended. Over TCP that lasts only as long as the connection does. Behind a proxy it can last for ever.

## Fix

Once its last answered renewal is two leases old, a node renews only after a read of etcd has been answered.

## Test

`sim.TestBugANodeThatCannotHearEtcdKeepsItsLease`.

## Cost

Such a node is replaced after about 15 s. After etcd has been away for over 10 s, a node's first renewal takes one more round trip.

## Second review

The read and the renewal shared one time limit of a second. So if etcd came back slow, with answers that took over half of that, a server kept its lease and never served again: a new fault,
found in the simulation. Each call now has its own limit. `sim.TestServersResumeThoughEtcdComesBackSlow` failed before that.
