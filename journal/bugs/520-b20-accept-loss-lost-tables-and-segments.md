# B20: `recover-master --accept-loss` after a power cut lost tables and a log's last segment

## How it showed

The masters' disks were lost in a power cut, and the saved records were up to 250 ms old. If a log had just rolled, its new segment's acknowledged writes were gone.
If the catalog had just been flushed, it went back to its previous flush, and every later table with it. A table made 30 ms before the cut was gone too.

## Cause

Files were deleted, and changes were acknowledged, as soon as etcd had committed. The saved copies followed later. No seal looked beyond the last recorded segment.

## Fix

- After an accepted loss, `wal.AdoptLater` lists the storage nodes' segments, and records the rolls that are missing. A segment that has a record is always the next of its log, and its first
  record says where the one before ends. So no roll waits for the copies. The catalog's log is not continued across a gap.
- Before a trim or the collector deletes files, it writes a [stamp](522-b22-a-folder-that-lacked-the-last-seconds-passed.md), and waits until two saved copies have that.
- So do changes to tables, backups, tokens and the catalog's own tablets, and a new server's first segment. A node that such a change waits for skips its rest.

The waits end after 12 s, and at once if no copy can be written. A change waits only 500 ms for the second copy, and is then acknowledged: if it is in no copy, it is the loss that a person accepts.
A delete fails instead, on the storage nodes and in the bucket, and the collector tries again. So whatever the saved copies name is still there.

A node may have missed the deletion of a trimmed segment, so that the log has a gap after it. Trims go in order, so what comes before a gap is dropped and what follows is adopted,
unless two members of some volume may have lost data since the log began. The gap may then be a loss, and the log ends before it.

## Test

`accidents.TestBugAcceptLossDropsTheLastSegment`, `wal.TestRollsThatTheRecordsLackAreAdopted`, `sim.TestSavedRecordsNeverNameADeletedSegment` and `sim.TestSavedRecordsHaveATableOnceItIsMade`.

`accidents.TestBugAcceptLossJustAfterTheCatalogWasFlushed` put back the last copy from before the flush, however long before the deletion of the log that had been replaced.
A power cut leaves that state now only if no node can save. The test itself now makes the records large, so that the saves really lag, and puts nothing back.
`TestBugAcceptLossWithNoCopySinceTheCatalogWasFlushed` makes every save fail. It too used to put back an old copy after the nodes had saved a later one, which no node could have known of.
It failed before deletes were held, as did `sim.TestBugFilesAreDeletedThoughNoCopyCanBeSaved`. `wal.TestBugALeftoverOfATrimHidesTheRestOfTheLog` lost 144 of 281 records.

## Cost

One more write to etcd for each trim and each batch of the collector's deletes, and a save of the records on three nodes. A change of a table waits for that save. Speed was not measured.
While two of the three saving nodes are away or cannot save, logs and garbage pile up in the whole cluster, until they are mended, replaced or declared lost. The status says so.
After an accepted loss, logs are sealed only when every storage node has answered, or has been away for 20 s. With two members of a volume away, they wait until those are declared lost.

## Second review

- The first rewrite of the test of the flush passed at 7b6468c. The present one fails there, as the original does, with `table "t" has been dropped`.
- The search for later segments ended without them if their nodes booted over 20 s late, and the log was then sealed short for good. It now needs two members of every volume:
  `wal.TestBugASegmentOnLateNodesIsNotAdopted`. That also adopts and seals with one node away. `TestSegmentsAfterATrimmedStretchAreAdopted` held.
- With slow saves a table was acknowledged before any copy had it. It now waits for one: `sim.TestBugATableIsMadeBeforeASlowSave`. With very large records, each change of a table costs three nodes an encoding of them.
- A node that kept no copy, as just after its start, counted as one that had saved. It no longer does.
- The tests of `registry`, `files`, `wal`, `locate` and `client` passed under the race detector.
- A third reviewer tried the wait for one copy. With one storage node frozen, off or stuck in a save, a new table, a write and a read took under 0.3 s together in the simulation: `sim.TestOneStorageNodeHoldsUpNoChangeOfATable`.
- `TestBugAcceptLossJustAfterTheCatalogWasFlushed` also fails, in the same way, if only the waits for the copies are taken out.

A further reviewer attacked the held deletes and the gaps, and found two new bugs. Each test failed before its fix.

- Deletes stopped for good, in the whole cluster, once two saving nodes were lost and the others were too full to take their places: dropping a table freed nothing (`sim.TestBugLostSaversKeepFullDisksFull`).
  So they did after the loss of all three, whose volume is never given new members (`sim.TestBugLostSaversStopAllDeletes`). A delete now does not wait for nodes that are declared lost, as a recovery does not.
  With all three lost, no copy of the records is kept until one returns.
- A segment that stopped short at a record damaged in all copies passed for a trim's leftover. It and the sound ones before it were dropped, and the log was sealed with nobody told.
  Damage now ends the search, and the seal waits for a person (`wal.TestBugDamageIsTakenForATrim`). Not covered: damage to the very first header of a segment that the records lack, in all its copies.
- `TestBugALeftoverOfATrimHidesTheRestOfTheLog` had been loosened after it failed by chance. In the failed runs the files that it had deleted were on the disks again: it deleted segments that were still
  on record, which no trim does, and the keeper repaired them. It now stops the keeper and has its first check back, and passed 360 runs on busy cores.
- `TestBugAcceptLossWithNoCopySinceTheCatalogWasFlushed` still requires every table to be served, and no longer skips itself.
- By reading only: a node of an earlier version saves as late as it ever did, so until two of the three are upgraded the old window stays. If other programs fill two saving nodes' disks to the last byte, only a person can free room.

A further reviewer checked the two tests that now stop the keeper. They delete files of segments that are on record, or check which segment comes first, so a repair only spoils their setting. Neither has lost a check.
That deletes no longer wait for lost nodes was only read.

## Saving nodes of an earlier version, and a damaged first header

**How it showed.** No delete waited for a saving node of an earlier version. With three of 7b6468c whose saves failed, a table was gone after the recovery.
And a later segment whose first header was damaged in all copies was passed over. The log was sealed without its five acknowledged records, and nobody was told.

**Cause.** A node that could not answer `store.await-saved` counted as one that had saved. A segment without a sound first header counted as one that never had a record.

**Fix.**

- Only a node's word counts. No call of 7b6468c returns its copy or tells its age, so the deletes wait until two of the three are upgraded, and the status names one to upgrade.
  Nodes of 54a231f keep no copy that could be out of date, and are not waited for.
- A segment without a first header is judged as a seal would judge it, by the high-water marks and the damage. If two copies may have had its first record, it is recorded as beginning where the log ends.
  The seal then refuses, and `tern accept-loss` gives it up with the segments after it. While one of its nodes is away and not declared lost, the search waits, since that copy may be sound.
- The marks also keep a segment that was zeroed or cut short in all copies from passing for a trim's leftover. A failure in one log no longer stops the search in the server's other log.
- `tern accept-loss` itself failed for ever if later records proved damage in an open segment, since no storage node would end a log there. The master now reads the copies, and tells the node how far to go.

**Test.** `accidents.TestBugAcceptLossWhileTheSavingNodesAreOfAnEarlierVersion`, which CI now runs with 7b6468c, and skips with 54a231f. `accidents.TestUpgradeOfTwoSavingNodesLetsDeletesGoOn` runs with both.
In `wal`: `TestBugALaterSegmentWithADamagedFirstHeaderIsDropped`, `TestBugALaterSegmentWithoutAFirstHeaderPutsTheLogInDoubt`, `TestBugALaterSegmentWaitsForItsOnlySoundCopy` and
`TestBugALossInTheMiddleOfAnOpenSegmentCannotBeAccepted`. `TestALaterSegmentThatWasNeverSyncedIsPassedOver` checks that a power cut raises no false alarm.

**Cost.** In an upgrade from 7b6468c, upgraded masters and servers delete no file until two of the three saving nodes are upgraded. Meanwhile the disks fill, and the status calls for a person.
Masters and servers that still run an earlier version delete as they always did.

**Second review.** Nothing was found.

- In 920 rounds, the power of three or five storage nodes was cut while a log rolled every 4 KiB, in half of them during trims. The records were then put back to an earlier segment.
  Every log was sealed without a person, and ended no earlier than its last acknowledged record.
- Without the fix, `TestBugALaterSegmentWithADamagedFirstHeaderIsDropped`, `TestBugALaterSegmentWithoutAFirstHeaderPutsTheLogInDoubt` and `TestBugALossInTheMiddleOfAnOpenSegmentCannotBeAccepted` fail.
- The skip hides nothing: 54a231f has no `recover-master`, and CI runs that test with 7b6468c, which has. `TestUpgradeOfTwoSavingNodesLetsDeletesGoOn` passed with both.
