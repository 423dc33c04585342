# B573: reads of due cells wait while a master with a slow disk leads etcd

## How it showed

An independent test of the time and the masters added 0.5 s to each sync of the master that led etcd, with limits of 3 and 10 s. It saw waits of up to 7 s, and cells as late. In a repeat on a crowded machine, one round of three had a wait of 6.9 s and a cell that was 3.9 s late. None expired early or returned.

## Cause

A read waits once the record of the time is 0.9 s old, and a publication through such a disk takes longer. [B548](2548-b548-a-slow-member-went-on-leading-etcd.md) moves the lead only after a round of 5 s, and a change that the handover drops costs 3 s more.

## Fix

None yet, and none was built. No cell may be hidden by a time that etcd lacks, so only a quicker handover can help. It needs several slow syncs to tell a slow disk from one stall, so it would shorten the wait and not bring it under a second.

## Test

`sim.TestBugReadsOfDueCellsWaitWhileEtcdIsSlow`, which is expected to fail.

## Cost

None.

## Verdict

The lateness is a stated limit. The wait of a read stays open, as a stall, with the same test. See [the attempts to refute that](../1142-four-arguments-that-nothing-can-be-done.md).
