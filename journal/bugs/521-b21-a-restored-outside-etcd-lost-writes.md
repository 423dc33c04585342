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

That left a gap, which [pages](#many-writers) have closed: the list has 512 writers. After a small bump, more than that many write a stamp before any storage node that has the lost one reaches etcd (`registry.TestBugManyWritersHideALostStamp`).
That takes as many servers, starts of a process, failed writes or stamps at once. A list without an end would grow with every start, and every node reads it again and again.

### Second review of the writers

Three servers, and then 600, raced for about 10,800 stamps on records in memory, while one write in eight was lost, unanswered, late or sent twice. Every stamp was held, before and after the timeline's end, and the value had 8 KB.
After a small bump, 2,400 stamps by 400 running servers did not hide a lost one. Those of 600 did, with no start of a process.
Both tests of the fix fail without the look at the writers. 7b6468c writes no stamp, so no earlier version shortens the list.

## Many writers

The cause was that the records forgot a stamp while a storage node could still ask about it. To keep every writer until all nodes have passed it would let one absent node grow the list for ever.

So the list keeps its size. Before it would forget a stamp, the same transaction files a copy of it as the next page, under `stamp-pages/`.
Each storage node pins the page that is being filled, under `stamp-pins/`, and takes no stamp from beyond the next one. Whoever files a page deletes those that no pin needs.
A node whose stamp is too old for the list looks in its two pages. If its stamp is later than both, the records have lost its pin, and it objects too.
That last rule does not hold if the node's record is of an earlier version, so an upgraded node raises no alarm. It does for a node that joined after the snapshot, and has no record.

Two more ways to hide a loss are closed. A node that missed etcd took a stamp whose list had forgotten its own, and so lost the evidence: it now looks at the records first.
And the history keeps the lists of only eight timelines, so a storage node now asks the current list and the pages whichever timeline it was in.

Tests: `registry.TestBugManyWritersHideALostStamp`, whose helper now reads the records as a storage node does, and `sim.TestBugOutsideEtcdRestoredUnderManyServers`, which loses an acknowledged write without the fix.
Also `registry.TestPagesShowALostStampToANodeThatWasAway`, `TestRestartsDoNotHideALostStamp` and `TestANodeTakesNoStampThatIsTooFarAhead`.
Against false alarms and growth: `sim.TestManyWritersRaiseNoAlarm`, `registry.TestNodesThatWereAwayRaiseNoAlarmAndKeepFewPages` and `TestAnEarlierVersionsStampRaisesNoAlarm`.

With the list cut to two writers, so that pages turn all the time, the whole simulation passed once. So did 20 accidents on real processes: old folders, recoveries, stray nodes, and four upgrades from 08f3583 with the same short list.

Cost: no more calls until 512 writers have made stamps. Then, for each 512 more, one page as large as the stamp's value, two lists and a delete, and a read and a write by each storage node.
With 600 servers, that can be every 512 rolls. etcd keeps four pages, and at most two more for each storage node that is away or gone for good.
A node that has not reached etcd during the stamps of about 500 writers refuses more until it has. Speed was not measured.

Limits: a server of 08f3583 drops the count of pages, so the gap stays until the upgrade is over. Its code cannot be changed: `registry.TestBugManyWritersOfAnEarlierVersionHideALostStamp` is an expected failure.
A storage node of that version could raise a false alarm after its upgrade, if it had stopped at its last start before it wrote its record, and was then away for 1,000 writers. That has [since been fixed](#what-the-pages-brought).

### Second review of the pages

A random model had four storage nodes, lists of four writers, and 250 runs of 400 steps for each of four settings. Nodes were cut off, restarted, upgraded and downgraded, their disks lagged, their writes were lost or unanswered, and the masters restarted or were recovered.

It found a false alarm, which stops the cluster. A server of 08f3583 that loses the race for a stamp hands on the winner's, without the count of pages. A storage node that missed etcd took such stamps beyond its pin, and later objected to sound records.
It now refuses a stamp without a count once every listed writer is later than its pin: `registry.TestAStampThatAnEarlierVersionHandsOnRaisesNoAlarm`, which fails without that.

The model then raised no alarm, and noticed a restore in all 6,288 cases. It still failed in 4 of 1,000 runs if a node's write of its pin could land a page or more late.
That was three false alarms, all after an earlier version's stamp, and one missed restore. With the real list, etcd would have to apply a write hundreds of stamps after its caller gave it up.

The refusal of stamps costs more than was said. In the simulation, storage nodes were cut off from etcd while 1,800 writers made stamps. With one of three cut off, all 60 writes succeeded. With two, 11 timed out after 5 s, and with three, 26.
Without those writers none did. Writes went on within a second of the cut's end, and no node objected.

The simulations of recoveries, saved records, backups and restores passed with lists of four writers. The changed helper `holds` demands what it did, and asks as a storage node does.

## What the pages brought

Another reviewer attacked the refusal of stamps without a count. A second random model had one node, lists of four writers, and 1,000 runs of 200 steps in which pins were lost or unanswered.
With stamps of an earlier version it raised no alarm, and without them it noticed all 17,471 restores. The repair's test fails without it.

**Late pins.** A real etcd does apply a write that late. A proxy held a client's bytes until its call had timed out and 1,100 other writes were made. The write landed after them, four times out of four.
A late pin points at the wrong pages. After an earlier version has set the count back, that is a false alarm, which stops the cluster. Otherwise it can hide a loss: the model missed 88 of 17,521 restores.

A write of a pin now requires that no page has been filed since the node looked. To require the pages' own keys left 2 misses, since a page can be filed and deleted again. So each filing also writes `cluster/turned`.
The model then missed none of 17,505, and raised no alarm. Tests: `registry.TestALatePinRaisesNoAlarm`, `TestALatePinDoesNotHideALostStamp` and `TestAPinDoesNotLandOnDeletedPages`.

**Writes that waited.** A node that is behind now answers `store.remember` with what it has seen. The server makes sure that the records hold that and the new stamp, moves the node's pin, and calls again.
The check counts for that one stamp. If four checks do not help, the node must reach etcd itself, as before.
With one, two or three storage nodes cut off from etcd during 1,800 writers, all 60 writes succeeded, each within 41 ms of simulated time. No node objected after 1,200 more writers and a power cut.
The model, with such checks arriving late, raised no alarm and noticed all 14,918 restores. Tests: `sim.TestBugStoresThatMissEtcdDuringManyWritersStopWrites` and `registry.TestAServerChecksForANodeThatIsBehind`.

A server of an earlier version makes no such check, so its writes can still wait during an upgrade: `registry.TestBugAnEarlierVersionChecksForNoNode` is an expected failure.

**The upgrade's false alarm.** The name of the `seen` file now ends in `.pinned`. A node whose file lacks that does not object to a missing pin.
Tests: `registry.TestBugAnUpgradedNodeWithoutARecordObjects`, whose node now says what its disk would, and `store.TestFolderSaysWhetherItsStampWasPinned`.

Cost: one more key with each page, and two more reads with each pin. For a node that is behind, each roll costs its server one more call and a few reads of etcd, and once a page a pin. Speed was not measured.
Four tests of upgrades from 08f3583 passed on real processes. So did two of them and seven with stray nodes on a build that lists two writers, in which servers made 18 such checks.

### Second review of those three fixes

A third random model had one node, lists of four writers, and 1,000 runs of 250 steps for each of three settings. Many servers handed on stamps at once, and some stopped halfway.
Stamps, restores and an earlier version's stamps came between any two steps of a check, and between its calls to etcd. Without a restore it raised no alarm.

**A late check hid a loss,** in 6 of 453 restores. A server had the node's answer from before the restore, and the node had since taken a stamp that was lost. The server then moved the pin past that stamp's page.
A check now pins the page of the server's own stamp, and fails if the list has forgotten that stamp. The model then missed none of 435. Test: `registry.TestALateCheckDoesNotHideALostStamp`.
Cost: if about 500 writers come between a stamp and its check, the node must reach etcd itself, or the roll begins again.

**Left open then,** and [since fixed](#a-restore-between-a-change-and-its-stamp). A restore can come after a change, and before its stamp has reached a storage node. If the snapshot lacks no stamp that a node has, the change is acknowledged and no node objects.
The node that made the change must run through the restore. `registry.TestBugARestoreBetweenAChangeAndItsStamp` was an expected failure.
Tried: a node refuses a stamp that its latest list excludes. The model then missed 109 of 146 such restores, against 177 of 214. Nor can that help if the stamp is made after the restore. It was not kept.
Also, once an earlier version has set the count of pages back below a node's pin, no server checks for that node. So the writes of upgraded servers can wait too.

In the simulation, 600 writers made 4,800 stamps in about 10 s, while none, two or three storage nodes missed etcd. All 40 writes succeeded each time, within 41 ms, and no node objected after a power cut.
Upgrades from 54a231f, 7b6468c and 08f3583 passed on real processes, but for tests that are written for another of those versions. Storage nodes also went back to 7b6468c and to 08f3583, and forward again, before a power cut.
7b6468c leaves a second `seen` file behind, and the later one counts. The mark is written by one rename. No kill was aimed at that.
The tests of each fix fail without it. `holds` demands what it did, and the test that sets `Unpinned` fails if that is ignored.

### Second review of the late check

No fault was found. Two throwaway tests of `registry` ran once each, on records in memory. No real processes ran.
The first had 36 restores, with four fillings of the list, and up to two pages filed before and between two late checks. No lost stamp passed, and the node always objected. Without the repair, a lost stamp passed in 33.
The second had no restore. A node that missed etcd was handed 30 stamps, with up to 1,200 writers before each, and up to 400 between the stamp and its check. It took them all, and raised no alarm at a restart.
`registry.TestALateCheckDoesNotHideALostStamp` passed once with the repair, and failed once without it.

## A restore between a change and its stamp

The simulation showed this on a whole cluster. The restore lost a log's roll, a commit to the catalog's own tablet, a backup, a token's revocation, a table or a family.
The node then stamped the restored records, and each time something that was acknowledged was gone.

The stamp was taken for proof of a change that it never looked at. No storage node can know better, but the node that made the change can. It now looks again after the stamp, and before it acknowledges anything.
If it finds the change, the stamp came later in the same records, or else the stamp is lost too and the storage nodes object.

- A log's writer reads the log's head (`Roll.Confirm`). If the roll is gone it gives up, as in a crash during the roll. Until then all that it acknowledged is in both segments.
- The owner of a tablet of the catalog judges its commit again (`catalog.Client.RootsStand`), and gives up its tablets if the outcome differs. That covers a conflict too, by which the sender of a move learns of the receiver's claim.
- A table's or token's key may have been replaced by a later call, so the master's change also writes a receipt under `receipts/`. If that is gone, the call's outcome is unknown.
- Another client could write to a new table or family before the master had stamped its record. Now whoever first gives a tablet a definition stamps it, and reads it again (`files.Client.AnchorTable`).

Tests: `sim.TestBugARestoreBetweenARollAndItsStamp`, `TestBugARestoreBetweenACatalogCommitAndItsStamp`, `TestBugARestoreBetweenAMastersChangeAndItsStamp` and `TestBugARestoreLosesADefinitionThatWasWrittenBy`.
Without the fix, six of their seven cases failed three times of three. The seventh loses a claim, which the next commit already noticed.
`registry.TestBugARestoreBetweenAChangeAndItsStamp` wrote a key that no part of Tern writes, and wanted `Stamp` alone to fail. It now makes a roll and changes a table, with and without the restore.

Cost: one more read of etcd for each roll, and one for each row in a commit to the catalog's own tablets. A change to a table, backup or token has one more key and one more read for each of its steps.
A new table or definition waits for one more stamp before it is served, and so for storage nodes in half of the failure domains. Speed was not measured.

A drop of a table is still stamped only at its end. A restore in its middle leaves the table without its rows, and the drop fails: repeat it.

### Second review of that fix

A new master anchored each table that had been restored from a backup, one after the other, before it assigned any tablet. With two storage nodes slow to save the records, a restart with 150 such tables took 82 s in the simulation.
All tables of one search now share one stamp: `sim.TestBugRestoredTablesHoldUpARestart`.

## Why the last two cases have no fix

Both need servers of a build that has stamps and no pages, such as 08f3583. a1a94e4 has pages, and 7b6468c has no stamps. Such a build is a valid member of the cluster's version, so nothing makes it stop.

**Its stamps hide a lost one.** Take a snapshot, let a server write the stamp S and hand it to a storage node, and cut that node off. In one history nothing else happens. In the other the snapshot is restored, and another stamp takes S's revision.
Then 513 processes of that build write a stamp each. Each replaces the stamp's value and files no page, so both lists have now forgotten that revision, and etcd compacts its own history.
The records of the two histories are equal, and so are the node's disks. The node must follow the first, and refuse the second. The only code that ran while the evidence existed was the old program's.
To refuse both is safe, but would stop a sound cluster whenever a storage node had been away for that many stamps during the upgrade. `TestAnEarlierVersionsStampRaisesNoAlarm` forbids that.

**It checks for no node.** A storage node that misses etcd is handed a stamp whose list has forgotten the node's own. The request is the same in the two histories above, and the node has no other source.
In the first it should take the stamp. In the second that would let a write be acknowledged on records that have lost another. So it must wait in both, unless the caller reads the pages for it, and that caller is the old program.
The wait is a retryable error, and ends when the node reaches etcd.

### Review of that argument

A reviewer read it, and ran nothing. It holds for what it shows: no rule of a storage node tells the two histories apart. The stamp's count of versions is equal in both, and etcd's term and IDs need not change in a restore.
It does not show that the cases cannot be narrowed. A master of this version that runs throughout could watch the stamp, and file the pages that the old servers do not. That fails whenever the master is off or old too, so it was not built.
And to refuse both histories remains possible, at the price that is named above. Both would serve only clusters with servers of a development build between 7b6468c and a1a94e4.
