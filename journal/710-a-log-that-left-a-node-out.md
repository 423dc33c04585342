# A log that has left a node out needs no witness

## Problem

[B8](bugs/508-b8-log-tail.md) is a disk that undoes its last syncs at a power cut, while the machine with the other copy stays away. A witness of each write that lacked its third copy
was to show that. It failed in the recommended layout, and cost too much in all.

- With one of three machines off, etcd's quorum is the two that have the copies, and witnesses nothing. In the simulation, the second machine was off for a minute, the first undid a second
  of its log and of its etcd, and the third booted late. The write was lost for good. So the exposure was a whole outage, though etcd was healthy.
- Every write waited for a paced call to etcd for as long as a node or a zone was down: [B156](bugs/656-b156-writes-were-slow-with-a-node-down.md).
- A writer asked nodes that its segment did not name, which no seal waited for. A seal stopped waiting for a named one after `--lost-after`, and never asked the masters.

## Options

A prototype on 82e4e8d6 had one log, 500 rows a second, and six storage nodes in three domains. The machine was overloaded, so only these medians mean anything.

| median write, ms | healthy | a domain down |
| --- | --- | --- |
| 82e4e8d6 | 1.4 to 2.4 | 14 to 34 |
| the same, paced as for 400 nodes | 2.1 to 5.4 | 144 |
| a named node beside each copy, unpaced, and marks that are not synced | 1.2 to 1.4 | 2.2 to 2.9 |
| no mark and no witness | 1.1 to 1.9 | 0.9 to 2.1 |

1. **Named nodes for the whole outage.** That is the third row. But a cluster of three has none to name, took 11 to 16 ms through etcd, and would still lose the write above.
   A large one would pay two more syncs for each write just when it has lost a third of its disks.
2. **Not syncing the mark.** It saves a sync, but holders would need to sync notes of their own in its place, and a journal for appends and notes would lose those with their records. It was not taken.
3. **Let the segment's record be the witness.** It says that a holder was left out, and so that both others have every acknowledged record. A seal that then refuses to go on without one of them
   learns nothing from a note: a note could only make it wait for the same node.
4. **Wait for all three after every power cut.** That ends B8, and also the promise that a cluster returns without any one machine.

## Choice

Option 3 once a node is known to be down, and option 1 until then.

- A log leaves a node out after 2 s, where it used to wait for the lease, or for ever if only the server missed the node. It does not do so at once, or the machines of one power cut would leave each other out.
- Such a segment is not sealed while one of its two holders is absent, unless the other has not restarted, or its mark is final. A node makes it final when the writer's stream ends.
  A disk that undoes its last syncs undoes that one first. So a cluster that is stopped in order needs no person if a machine then never starts.
- The named nodes are asked 5 ms after the second copy, or at once if the third has been silent for 20 ms. Each has one call in flight, and the writer counts what each has noted, as it does with copies.
  That replaced a search by turns, whose calls were called off by the first answer. Only calls that write to etcd are paced.
- Notes go to one file in groups. It is the start of a journal for each node: [the format](../docs/formats/store.md#notes) has a version byte, and nothing else writes to it yet.
- No unnamed node is asked. So a log rolls when a witness is down or drained, or more could be named. A seal waits for a witness until `tern forget-store`, and asks most masters.
  A master says how many there are, so that "most" is of all and not of those that run.

[B156](bugs/656-b156-writes-were-slow-with-a-node-down.md#cost) has the figures. The price is that [two kinds of power cut wait](../docs/operating/storage.md#a-power-cut) for a machine or a person.

**What is left** is two pairs of executions that leave the same bytes, in one of which the cluster must serve.

- The second of three machines freezes, the other two acknowledge a write, all lose power, the first disk undoes it, and the third stays away. Or the write was never sent, and the third is destroyed.
  A witness that is destroyed too extends both alike. In a cluster of three this needs the cut to come while the third copy lags, and before the roll that leaves it out is safe on the disks.
- A segment has left a node out, one holder comes back empty, and the other has undone its last second. Or the first disk was replaced, and no write was in flight. That takes two bad disks.
  A witness on a fourth machine could tell that the write is lost, though not bring it back, at the cost of option 1. The writer's regular report does so for all but the last second, or 6 s with 400 nodes.

## Wrong guesses

- **That the holder which was left out could always count as a loss.** Then a holder that came back empty, old or damaged stopped the seal too, with every machine back. It looked safe, since it never ends a log on one restarted disk.
  Three tests of undone rollouts failed first, and were excused by a special case. Then two of 190 random schedules, two accidents and the promise check (seed 512006) all needed `accept-loss` after one disk's fault.
  Now only an absent holder stops it.
- **That a witness could be any node that runs.** `sim.TestADrainedStorageNodeIsNotMissed` then waited for ever for the drained one. Earlier, `--lost-after` had hidden that. Now a witness is in some volume, and a drain counts the segments that name the node.
- **That a zone is left out in 2 s.** A writer knows only of its own holder, and may roll to another node of a zone that is frozen. That goes on until the leases end, after 5 s. The named nodes cover it.

## Tests

The new ones are in `test/sim/log_end_test.go`, `test/sim/witness_test.go` and `internal/storage/witness`. Each of these was taken out in turn, and a test failed: the wait for an absent holder, the final mark, the second of the pair,
the seal's question to the masters, the wait beyond `--lost-after`, naming other witnesses, and leaving out after 2 s.

| before | now |
| --- | --- |
| `sim.TestBugAWholeDiskUndoesSyncsThatOnlyTwoMachinesKnewOf`, an expected failure | `sim.TestAWriteThatOnlyTwoMachinesKnewOfIsKeptAndReportedIfOneUndoesIt` runs both executions, and asserts the documented outcome |
| `sim.TestBugARecoveryWaitsForAWitnessThatStaysOff`, an expected failure of B82, and `sim.TestTheWaitForAWitnessIsExplainedAndEndsWithoutAPerson` | That wait is now promised. `sim.TestTheWaitForAWitnessIsExplainedAndEndsOnlyByAPerson` requires it, its explanation and the row afterwards, and cannot miss its case |
| `wal.TestASealWaitsForNamedWitnessesOnlyAndUntilTheyAreLost` | renamed `wal.TestASealWaitsForNamedWitnessesOnlyAndUntilTheyAreForgotten`, with the same steps |

Four kept their checks, and changed their steps.

- `wal.TestPowerCutsAmidBusyLogsAndTheirSealsAreNoDoubt` freezes all nodes before it cuts their power. Each crash there releases a lease, so a log could leave out the first before the last had gone.
- `wal.TestLargeRecord` looks in all segments, since a node that is slow with the record now makes the log roll. It also requires the record to be whole.
- In `wal`, the silent fourth node is given a volume that takes no files, and the test waits until the log names it.
- In that fixture, an etcd that is down stays so for the nodes until their power is cut. A holder that was asked to tell it just before could still do so, which failed `wal.TestALongerTailThatTurnsUpLateIsKeptAndReported` once.

## Later details, as of cluster version 7

A third copy that is lost, or has owed an answer for 20 ms, is not waited for. Where the first two copies usually take over 5 ms, the 5 ms grow by twice the excess, up to 25, and the 20 in proportion. Only calls that write to etcd are paced: one in 1.5 ms for each storage node of the cluster, and at least one in 250 ms.
Storage nodes and masters sync a note, answer, and tell etcd within a second. A storage node that restarts does that before it registers.
etcd may be on the two holders' disks, and go back with one. So a storage node keeps the note for 30 s more, and then tells etcd again.

If the named nodes are enough even without the third copy's whole domain, no record goes without a witness, and only they are asked, since etcd may be on the holders' disks. That is so with four domains, or with three that each have two nodes.
Otherwise a record that has waited for 250 ms is acknowledged on two copies, as are those of the next second or so.
So the seal of such a segment waits for the own disk of a holder that is on an unconfirmed folder, unless each other holder has kept running or has a final mark.

**A node that is down is left out.** Once it has failed the log for 2 s, or its lease has ended, the log rolls to another volume. If none has three healthy nodes, the new segment has two holders.
Its record says so, and no seal then believes one while the other is away.
In case one comes back without its disk, the segment also names witnesses outside the absent node's domain, if there are any. A record waits for the soonest, for up to 250 ms, and such a seal hears them all.
It also waits for that holder's own disk, until the new folder is confirmed. A log rolls if a named witness is down or drained, has damaged notes or another disk, or more could be named.

**More than two nodes remember each segment's beginning,** so that some object to masters who have lost it. If the third holder is left out, or takes 50 ms longer than the second, witnesses do so in its place before the roll is complete.
If too few have within 250 ms, other nodes outside the third's domain are asked, directly and through the holders (`store.pass-on`). The log goes on without them only if too few hold their leases,
or they have owed an answer for 5 s and neither holder gets a probe of their disks through. Otherwise a writer that hears from too few in 15 s ends its log, and its tablets are recovered.

A seal that goes on without one holder's disk, and finds another restarted, fences the `Witnesses` outside the first one's domain, and most masters if `Masters` is set, and records their notes.
It waits for a named witness until `tern forget-store`, or `tern forget-disk` if that has come back on another folder than `WitnessFolders` has. A witness on an unconfirmed folder is named only if the others are too few and no holder is on one, and is believed on that folder.
One that only holds its lease, or has restarted and cannot read its notes, has not been heard. If a record names none and lacks `OnlyNamed`, it asks all nodes there that are not lost.
