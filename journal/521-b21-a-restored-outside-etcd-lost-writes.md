# B21: A restored outside etcd lost writes unnoticed

## How it showed

The masters were stopped, and a snapshot of the outside etcd was taken. Servers went on writing for 30 s. The snapshot was restored with a higher revision, the timeline was confirmed, and the writes were gone.

## Cause

With a higher revision, only the leader's note of the time showed a loss. That stands still while no master leads, and servers go on rolling their logs.

## Fix

The stamp of [B22](522-b22-a-folder-that-lacked-the-last-seconds-passed.md) is the revision of a key that only Tern writes, at every roll. Storage nodes compare it as they do the leader's note.

An outside etcd cannot turn away a node that has seen more. So a server that runs through the restore, and rolls a log before any storage node has looked at the restored etcd,
still raises the stamp and hides the loss. Storage nodes look once a second. docs/masters.md says to stop the servers for a restore.

## Test

`sim.TestBugOutsideEtcdRestoredWhileNoMasterLeads` and `sim.TestBugOutsideEtcdRestoredWithinOneTick`.

## Cost

That of B22.
