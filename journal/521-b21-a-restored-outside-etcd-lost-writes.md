# B21: A restored outside etcd lost writes unnoticed

## How it showed

The masters were stopped, and a snapshot of the outside etcd was taken. Servers went on writing for 30 s. The snapshot was restored with a higher revision, the timeline was confirmed, and the writes were gone.

## Cause

With a higher revision, only the leader's note of the time showed a loss. That stands still while no master leads, and servers go on rolling their logs.

## Fix

The stamp of [B22](522-b22-a-folder-that-lacked-the-last-seconds-passed.md) is the revision of a key that only Tern writes, at every roll. Storage nodes compare it as they do the leader's note.

A new stamp would hide the loss, so no node writes one while the stamp is lower than it has seen. A server looks every 5 s. One that has seen nothing of what was lost,
and rolls a log before any storage node has looked at the restored etcd, still hides it. Storage nodes look once a second. docs/masters.md says to stop the servers for a restore.

## Test

`sim.TestBugOutsideEtcdRestoredWhileNoMasterLeads`, `TestBugOutsideEtcdRestoredWithinOneTick` and `TestBugOutsideEtcdRestoredUnderRunningServers`.
`TestBugOutsideEtcdRestoredAtOnceUnderRunningServers` is an expected failure.

## Cost

That of B22.
