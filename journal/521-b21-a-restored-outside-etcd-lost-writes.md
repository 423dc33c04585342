# B21: A restored outside etcd lost writes unnoticed

## How it showed

The masters were stopped, and a snapshot of the outside etcd was taken. Servers went on writing for 30 s. The snapshot was restored with a higher revision, the timeline was confirmed, and the writes were gone.

## Cause

With a higher revision, only the leader's note of the time showed a loss. That stands still while no master leads, and servers go on rolling their logs.

## Fix

The stamp of [B22](522-b22-a-folder-that-lacked-the-last-seconds-passed.md) is the revision of a key that only Tern writes, at every roll. Storage nodes compare it as they do the leader's note.

A new stamp would hide the loss, so no node writes one while the stamp is lower than it has seen. A server looks every 5 s. One that has seen nothing of what was lost,
and rolls a log before any storage node has looked at the restored etcd, hid it until the second review. Storage nodes look once a second. docs/masters.md says to stop the servers for a restore.

## Test

`sim.TestBugOutsideEtcdRestoredWhileNoMasterLeads`, `TestBugOutsideEtcdRestoredWithinOneTick` and `TestBugOutsideEtcdRestoredUnderRunningServers`.
`TestBugOutsideEtcdRestoredAtOnceUnderRunningServers` since the second review.

## Cost

That of B22.

## Second review

The original tests are as strict as they were. What was left had a fix. The stamp's value now has the timeline's longest run of revisions in which no stamp was written, and a raised revision leaves such a run.
A storage node whose stamp lies in it objects to the records, and refuses later stamps. That needs no more calls. The history keeps the run of each timeline.

The loss can still be hidden if the revision was raised by less than an earlier run of the same timeline: `sim.TestBugOutsideEtcdRestoredAtOnceWithASmallBump` is an expected failure.

A third reviewer looked for false alarms, and saw none: in twelve simulations of eight kills, pauses, power cuts or restarts of etcd each, while three callers made tables, and in a rolling upgrade from 7b6468c with a power cut halfway.
