# The check of the log's end

A second reader tried to break [710](710-a-log-that-left-a-node-out.md), which ends B8 and B156, with one disk that undoes its last syncs.

## What broke

All three lost an acknowledged write silently, with two or three storage nodes in each of three zones. One zone was frozen, one disk undid the write, and the other copy's zone booted late.
They were found by reading, and lost the write in every run of their tests.

| fault | fix | test |
| --- | --- | --- |
| A witness dropped its note as soon as etcd had it. If the masters share the holders' machines, etcd was then on the same two disks as the write, and went back with one. | A storage node keeps a note for 30 s more, and then hands it in again. | `sim.TestAWitnessOutlastsWhatEtcdUndoes` |
| The roll that leaves a node out was known only to etcd and the two new holders. With it undone, the seal ended the segment before, and no witness had a note of the later write. | That segment's holders and witnesses remember the roll first, and object to masters who lack it. The cluster then stops for a person, as for any old records. | the same |
| A witness that booted on an empty folder, as before its disk is mounted, counted as heard. | Only confirmed folders are named, and a seal waits for a named one that is unconfirmed. | `sim.TestANodeOnAnEmptyFolderIsNotHeardAsAWitness` |

The second fix told only the witnesses at first, and still lost 6 of 10 runs: the roll may make the witness a holder, and that is the disk that undoes it.
The first had masters keep notes too, which gains nothing where their disks are etcd's, and failed a test that they leave no file behind.
`witness.TestNotesOfEarlierVersionsAreReadAndLeaveNoFileOnceHandedIn` now hands in twice, and checks the same.

The third fix adds a wait: a holder stays away, and a witness in another domain has a new folder, both since the log last rolled. `tern forget-disk` ends it.

## What held

- **Random executions.** `sim.TestOneDiskThatUndoesItsLastSyncsLosesNoWrite` has five layouts of 3 to 9 nodes, writers, rolls, one to three faults, a whole or partial power cut, up to 1.5 s undone,
  late nodes and masters, and sometimes an unconfirmed folder or a second cut. 1,400 runs after the fixes lost nothing, every wait named an absent node, and all ended without a person.
  Its etcd never goes back, and no witness loses its disk, so it finds none of the three faults above: 60 runs before the fixes lost nothing either.
- **False alarms.** In `sim.TestSoonAfterAnyFaultAPowerCutWaitsForNoFailureDomain`, all lose power 10 s after such faults have ended, and a domain and a master stay off. 60 of 60 runs served within a minute.
- **Earlier versions, on real processes,** once each. 54a231f, 7b6468c, 82e4e8d6 and this version wrote with one of three machines down, and were killed. One node's logs were put back by a write, and the other copy's node stayed off.
  This version then served nothing, and had the write 3 s after that node's start. It was the masters' vote that waited, before any seal.
- **Replaced tests** are as strict about loss, but for the case of the empty folder below, which had lost its test.

## The limits

- **Two machines knew, and one undid it.** The argument stands for three machines. Holding the write back would not help, since the roll is on the same two disks. But the manual gave it 2 s, and it lasts
  while the third copy merely lags, without being left out. In a larger cluster it remains where the named witnesses are slower than etcd and etcd is on the holders' disks, or where they take over 250 ms to remember a roll.
  Those two are trades against a stalled write, and not impossibilities.
- **A node left out, one disk undone, the other holder on an empty folder.** This is indistinguishable from a replaced disk only on three machines. With a fourth, a witness of each write would show the loss, which is what B156 gave up.
  It is within the older limit of two disks that lose the same data, though the second need only be unmounted. `sim.TestAWriteThatOneDiskUndoesBesideAnEmptyFolderIsKeptAndReported` now asserts the outcome.
- By reading: a writer of 82e4e8d6 could fall back on nodes that its segment did not name. A seal does not wait for those, as it did not then.
