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
- So do changes to tables, backups, tokens and the catalog's own tablets, and a new server's first segment. A node that is waited for skips its rest of 250 ms.

The waits end after 500 ms, or 12 s for a delete, and at once if a copy cannot be written. Otherwise two full disks could stop the deletes that would make room.
In a cluster whose records take over 25 ms to encode, a change of a table can therefore be acknowledged before it is saved.

## Test

`accidents.TestBugAcceptLossDropsTheLastSegment`, `wal.TestRollsThatTheRecordsLackAreAdopted`, `sim.TestSavedRecordsNeverNameADeletedSegment` and `sim.TestSavedRecordsHaveATableOnceItIsMade`.

`accidents.TestBugAcceptLossJustAfterTheCatalogWasFlushed` put back the last copy from before the flush, however long before the deletion of the log that had been replaced.
No power cut leaves that state now, and no recovery could mend it. The test now cuts the power at the first deletion, and the first of the simulations checks every deletion with saves that take 3 s.

## Cost

One more write to etcd for each trim and each batch of the collector's deletes, and a save of the records on three nodes. A change of a table waits for that save. Speed was not measured.
After an accepted loss, logs are sealed only when every storage node has answered, or has been away for 20 s.
