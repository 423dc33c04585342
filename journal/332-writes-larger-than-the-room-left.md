# Writes that are larger than the room left

## Problem
Nodes said that they were full while they still had a reserve, and servers refused writes from then on ([082](082-getting-out-of-a-full-cluster.md)). But writes
that had been let in could be larger than the reserve. Two values of 93 MB took the last byte of nodes with `--capacity 80MiB`. A log never gives up a record, so
both servers sent theirs to new segments without end. Dropping the table did not help: the accident `stores-filled-by-large-writes` still failed a minute later.

In the simulation, three servers that together overfill the disks and then crash were not recovered at all (four cases of four), since no flush had room.

## Options
Weighed on paper:
1. Reserve room on the nodes before each large write. That is one more round trip, and a reservation does not follow a roll to another volume, nor cover many small writes.
2. When a table is dropped, empty its pending records. A roll needs both segments to hold the same bytes, and the server would hang until somebody dropped that table.
3. Keep the log from taking the room of its own flush, and let a writer whose record does not fit give up. A seal already ends a log before a partial record.

## Choice
The third. A node refuses an append to a table's log unless the whole log could still be flushed. The catalog's log may go further, so drops and recoveries go on.
A writer that is refused for 5 s with no progress ends its incarnation. A node that other programs have filled waits as before, because no recovery could run there.

That costs a recovery, and a client that repeats its write would cause one every few seconds. So a node with under 1 GiB of room for logs also publishes that figure, and a
server refuses a write, before logging it, if its writes in flight exceed it. Giving up is left for races between servers. With ample room, a write pays one more look at the view.

The tests found three more ways to stay full:
- A server that died between a flush and its commit left a file that the collector kept until the log had been replayed, and the replay needed that file's room. Only an owner can
  commit a file, so it is now kept only while a row names its writer as the owner. `sim.TestAServerThatDiesInAFlushIsRecoveredOnSmallDisks` failed before.
- A power cut brought back a deleted segment whose room had been given out again, and the catalog could not be recovered. A node that is short of room now syncs its deletes first.
- An open segment held the log of a dropped table, and the next large write was refused for good. Segments now end at an eighth of the room that is left.

In 96 runs of `sim.TestWritesThatTogetherOverfillTheDisksStopNothingForGood`, writes were taken 0 to 9 s after the drop began. With real processes and three writes of 28 MB at once,
servers gave up their logs and were fenced within 31 ms of that, and the table was dropped at once.

## Wrong guesses
That counting the log twice would do as the node's rule. A flush that is under way has already spent the second count, so on paper ordinary writes near a full disk would have been refused
by their own flush. The node now keeps an estimate of how much of its log has been flushed.

## Later details, as of cluster version 7

A node keeps an eighth of its room in reserve, and at most 16 GiB. It keeps more if it could not otherwise rewrite its largest file. It counts its logs twice, since they must be flushed
before they can be deleted. When no volume has two nodes with room, **the cluster is full**:

- Writes, deletes among them, are refused with "the cluster's storage nodes are full". Nothing of them is applied.
- Reads, recovery, splits, and creating or dropping tables go on.
- Servers flush their logs, which may itself make room for a while.
- Drop a table or a range of rows. Files that were shared with other rows are rewritten, a few at a time, if a fifth
  or more is dead. Writes resume by themselves.

Before that, a write that is larger than the room left is refused with "the cluster's storage nodes have room for a write of about N bytes".
It needs twice its size, for the log and for the file. Nothing of it is applied, and smaller writes go on.
While the room is limited in this way, which begins at about 1 GiB, a write takes as much log as it would uncompressed, since its file might.

Several servers can still let in large writes at the same moment which do not all fit. A storage node takes no more log than it could flush.
A server whose record is refused for 5 s ends its log, logs "joining the cluster again", and its tablets are recovered. Its clients wait for those
seconds, and the outcome of its writes in flight is unknown. No acknowledged write is lost, and nothing needs a restart.

The reserve is safe from clients but not from other programs. If one of those takes a disk's last byte on all nodes,
reads still go on and new writes are refused, but writes in flight hang, and nothing can be dropped or recovered until
you free some room (B529). Reads of the rows of those writes then wait too (B353), and those of a tablet that is being moved take a second longer. Give storage nodes a file system of their own.
