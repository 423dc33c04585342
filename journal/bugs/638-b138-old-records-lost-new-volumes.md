# B138: old records lost new volumes, and the files in them

## How it showed

A review of [B21](521-b21-a-restored-outside-etcd-lost-writes.md) looked for changes that have no stamp. In the simulation, storage nodes were added, and a tablet was flushed to their volumes.
The records then went back to just before those volumes, and no storage node had looked at them meanwhile. The masters served, and acknowledged rows could not be read.

## Cause

A flush writes no stamp, and its row in the catalog outlasts the records. The row names a volume by its number, which the masters then left unused, or gave to other nodes.
Storage nodes look once a second, so this needs records that lack less than that, or nodes that miss etcd.

## Fix

The keeper adds a volume as `Unstamped`, and no file goes to such a volume. It makes a stamp, waits until storage nodes in half of the failure domains have it, and clears the mark if the records still have the volume.
Records that lack only the last step have the volume, and the keeper repeats it. A cluster's first volumes need no mark: they are there before any log, whose first segment has a stamp.

Servers of earlier versions ignore the mark, and their masters set none, so the fix holds once the upgrade is over.
A change of a volume's members has no stamp. It replaces one of three, so the old record still names a node with each file. After more such changes it may name none: see the review below.

## Test

`sim.TestBugAnOldFolderLosesNewVolumesAndTheirFiles`.

## Cost

For each group of new volumes, one stamp, one list and one more write of their records. Not measured.
If a master of an earlier version takes over between the two writes, upgraded servers leave those volumes unused until an upgraded master leads.

## Review

- The room of unstamped volumes counted, though they take no file. So when nodes were added to a full cluster, writes were let in before those volumes opened, and only the full nodes could log them.
  They now count neither for room nor as writable: `files.TestBugTheRoomOfUnstampedVolumesLetsWritesIn`, which failed before.
- `sim.TestNewVolumesOpenAfterTheirMasterHasDied` kills the master at the stamp, and after it.
- Lost changes of members lost no data. In `sim.TestFilesAreFoundWhenTheRecordsLoseEveryChangeOfMembers` every volume moves to three other nodes and takes new files, and its record is then put back.
  The keeper asks every node what it holds, and copies the files to the members that the record names. That also works with two of those gone. Reads of such a file can fail until then.
  That test's file could be in a volume that was added later, and so kept its record. It now flushes until one is in an old volume.
- With all three gone, the volume stays as it is. Reads of its files wait, and the status names the three as lost. Nothing is deleted, and no answer is wrong.
  The rows are read again once they come back, or one of them is started on an empty folder. That test has both cases now. It edits the records by hand: no fault is known that loses all three changes with no storage node objecting.
  By reading, a stamp before each change would be worse. It needs nodes in half of the domains that the volumes name, so a cluster that had lost more could never replace them.
