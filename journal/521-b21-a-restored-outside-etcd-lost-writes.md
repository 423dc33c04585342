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

The loss could still be hidden if the revision was raised by less than an earlier run of the same timeline: see below.

A third reviewer looked for false alarms, and saw none: in twelve simulations of eight kills, pauses, power cuts or restarts of etcd each, while three callers made tables, and in a rolling upgrade from 7b6468c with a power cut halfway.

## A small bump, or none

The stamp's value now lists the last 512 stamps, and a storage node looks for its own among them. Each has a random mark of 16 bits, since without a bump a new stamp can get the revision of a lost one.
A stamp is written only if the last is unchanged, so the list is whole. A node that loses that race uses the winner's stamp, which also came after its change.

Tests: `sim.TestBugOutsideEtcdRestoredAtOnceWithASmallBump`, `registry.TestLaterStampsDoNotHideALostOne`, and `TestStampsThatAreMadeAtOnceAreAllHeld` against false alarms.

Cost: the value has about 3 KB. It is written at each roll, sent with each stamp, and read at each check. The history keeps it for eight timelines. A lost race costs two more reads. Speed was not measured.

Another reviewer had twelve nodes race for 53,060 stamps, with random delays, while the timeline ended 83 times. Each stamp followed its change and was held, and none was refused as lost.

## Many stamps

After a small bump, 512 rolls still hid the loss if no storage node that had the lost stamp reached etcd meanwhile. A list of all stamps would grow with every roll.

The stamp's value now also lists the last stamp of each writer. A mark has 32 random bits for its writer, above its own 16. A writer adds a stamp only to records in which its previous one is its last.
If they lack that, or its write had no answer, the process goes on as a new writer. So records with a writer's stamp have all its earlier ones, and no number of rolls hides a loss.
A process has as many writers as it has made stamps at once. The list of recent stamps stays, for a machine whose memory goes back together with the records.

Tests: `registry.TestBugManyStampsHideALostOne`, which was an expected failure, and `TestAWriterDoesNotHideItsOwnLostStamp`. `TestStampsOfWritersThatAreNoLongerListedAreHeld` looks for false alarms.

Cost: about 12 bytes for each writer, so up to 6 KB more in the stamp's value, and in each of eight timelines of the history. A longer number in the `seen` file. No more calls. Speed was not measured.

Still open: the list has 512 writers. After a small bump, more than that many write a stamp before any storage node that has the lost one reaches etcd (`registry.TestBugManyWritersHideALostStamp`, an expected failure).
That takes as many servers, starts of a process, failed writes or stamps at once. A list without an end would grow with every start, and every node reads it again and again.
To drop a writer only when every storage node has passed it would close this. It needs a record of each node's position in etcd, and was not tried.

### Second review of the writers

Three servers, and then 600, raced for about 10,800 stamps on records in memory, while one write in eight was lost, unanswered, late or sent twice. Every stamp was held, before and after the timeline's end, and the value had 8 KB.
After a small bump, 2,400 stamps by 400 running servers did not hide a lost one. Those of 600 did, with no start of a process, and the README now says so.
Both tests of the fix fail without the look at the writers. 7b6468c writes no stamp, so no earlier version shortens the list.
