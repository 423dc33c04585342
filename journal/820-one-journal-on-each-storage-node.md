# One journal on each storage node, and a group's quiet logs together

## Problem

Each message of each log cost each of three nodes two syncs: the segment's, and then its mark's. 600 servers on a beat of 20 ms would make 180,000 a second.

## Options

A bare prototype had 30 servers, 20 storage nodes and 100,000 readings a second, on disk.

| | syncs a second | nodes' cores | p99, ms |
| --- | --- | --- | --- |
| a segment and a mark for each log | 8,800 | 3.5 | 51 |
| preallocated | 8,800 | 2.9 | 38 |
| with no mark | 4,400 | 2.75 | 36 |
| journals, logs anywhere | 3,400 | 2.3 | 39 |
| journals, logs together | 600 | 1.34 | 30 |

- **What the mark says.** The plan was the journal's length, so that a shorter journal is a cut in every open segment. One flipped bit would then count as a loss in 30 logs.
  A table of 30 segments' lengths also fits in one page.
- **Whether every quiet append uses the journal.** A lone write after a rest would then wait for two files and a sync of the folder, or an idle node would keep a journal and its timer.
- **Notes of witnesses in the journal.** A witness holds no copy of that log, so with 20 groups on 400 nodes it rarely has a journal. A note takes one sync in its own file, and would take two.
- **When a commit begins.** At once; after 1 ms, if several logs were lately busy; or at once, with a second sync of the journal for those that came during the first.
  The last took 24 servers behind a relay from 492–536 commits a second to 354–365, in three runs each. But a commit then has up to three syncs and not two,
  and CPU did not change beyond the noise. So it saves late appends a sync's wait, and is not shown to save more.

## Choice

[The format](../docs/formats/store.md#the-journal) has the rules.

- The mark has each segment's length, and a replay moves that to the segment's own mark. So `wal.Seal` did not change.
- The journal is only a short cut. Bytes always go to the segment's file too, where reads and mends find them. Whatever the journal does not take is synced there as before:
  large messages, hot logs, the catalog, a node that is short of room, a journal that has failed, and all of cluster version 3.
- So each segment keeps its mark. Notes keep their file, and a group's logs name the same witnesses, so that their notes share its syncs.
- Zeros are written ahead of the records. Old journals are not used again, since deleted rows must leave the disk.
- A commit waits up to 1 ms only if its writers say that they are [on a beat](821-a-beat-that-costs-no-throughput.md).
- A group's volume is a rendezvous hash of the group and the time, so no master takes part.

This is ce607dab, which has relays, without and with the changes of entries 820 to 822. They ran in turn, three times each, on a quiet machine of 32 cores with one disk:
`tern bench scale --faults=false --trials=false --server-cpus 0-19 --client-cpus 20-31 --servers 60 --stores 40 --tablets 12000 --rate 200000 --batch 100 --writer-clients 256 --seconds 22`.
The runs include the first seconds, in which logs move to their groups' volumes.

| | before | after | floor |
| --- | --- | --- | --- |
| commits a second (`syncs_per_s`): two syncs each, and now up to three | 7,127; 5,352; 4,825 | 947; 902; 602 | 300 |
| storage nodes' cores | 7.9; 9.5; 10.2 | 2.35; 2.10; 2.01 | 0.3 for the appends' round trips |
| cores of servers and storage nodes | 13.6; 15.6; 15.7 | 7.5; 6.6; 6.5 | |
| batch p99, ms | 167; 327; 353 | 40; 42; 31 | 26 |
| scan p99, ms | 11; 17; 13 | 4.8; 5.0; 4.2 | |
| etcd writes a second | 142; 129; 124 | 71; 72; 68 | 60 reports of progress |

It costs a lone writer something if one batch goes to several logs on the same nodes, since all but the first wait for a second sync.
In the simulation, with syncs of 0.2 ms, a batch for 12 servers went from 1.85 to 2.1 ms. That was before the second sync shared the mark.

## Wrong guesses

- **That a node could tell a lone writer from many.** The first rule waited whenever several logs had lately been busy, which is also true of one writer's wide batch.
- **That no node of version 3 runs once the cluster has version 4.** The version does not wait for a node that is declared lost. One that was only frozen woke, took the first byte of each message for data,
  and acknowledged a copy that was garbage. Writers now go by each node's own version. `accidents.TestAStorageNodeOfVersion3ThatSleptThroughTheRollKeepsSoundCopies` failed before that.
- **That hot logs would clearly gain from the journal too,** where their messages are small. In one run each on a busy machine, storage nodes took 0.66 cores for 0.54 with single rows, and 0.35 for 0.54 with batches. That settles nothing.

## Tests

`test/sim/journal_test.go` cuts the power at each call to the disk in a commit, a checkpoint and a replay, and damages journals. Six planted bugs are in `test/sim/mutants`.
`accidents.storedFiles` took `journal-….logs` for a segment, and so failed when a checkpoint removed one. It now matches only `.log0` and `.log1`, which is all that it matched before.
