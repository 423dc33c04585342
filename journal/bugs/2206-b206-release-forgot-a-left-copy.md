# B206: `offsite release` freed a folder that a left copy needed

## How it showed

An independent test of suspected faults founded a cluster from A, took a point in B, and moved to C. `release` succeeded, and without A, B did not restore. By reading, `offsite unpin` did the same to the copy of a cluster that was gone.

## Cause

The need was recorded only in etcd, and only for the present folder.

## Fix

Before a point names a pin in another folder, the leader writes a claim beside that pin, with its own folder's URL. One function deletes pins, and it first reads the points of every claimant.
A claim is itself a pin, so an earlier version's collector honours it. A list of left copies in etcd was rejected: it is lost with the cluster, and `unpin` runs on another.

For points that an earlier version wrote, the claim is made when the copy moves. A copy that an earlier version had left already has none.

## Test

`sim.TestBugNoPinIsDeletedWhileAnotherCopyNeedsIt`.

## Cost

A release reads every point of the copies concerned. While a founded cluster has files to fetch, its points need the old bucket to answer.
