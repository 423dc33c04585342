# B485: reads of expiring cells wait while a slow master leads

## How it showed

It is what the fix of [B469](2469-b469-a-slow-leader-stalled-reads.md) leaves: waits of up to 3.4 s until the slow leader has made way, and now and then for good if no master would do better.

## Cause

The leader and the servers write one key, so a slow leader must stop them to publish. Until it does, `Heard` stands still, and short age limits wait. Servers also call a member of etcd that is slow only towards its peers, since the roll call asks for its status alone.

## Fix

A slow leader that loses the race writes the key `time` alone, with what it has heard and the pauses that it has found. The next server to publish takes both over, and the [roll call](2437-b437-a-cell-from-just-before-a-failover.md) covers the seconds between.
The leader claims a turn only for a new term, a move or a person's order, or while the cluster's version is below 6. The limit of 12 s is gone.

A server may still call the slow master's member of etcd: see [B568](2568-b568-a-member-that-is-slow-towards-its-peers.md). The simulation's etcd has no members, and the fix was not measured on real processes.

## Test

`sim.TestBugReadsOfExpiringCellsWaitWhileASlowMasterLeads`, which was the expected failure, and `sim.TestBugShortAgeLimitsAreLateWhileASlowMasterLeads`.

## Cost

One more write for each race that a slow leader loses.
