# B485: reads of expiring cells wait while a slow master leads

## How it showed

It is what the fix of [B469](2469-b469-a-slow-leader-stalled-reads.md) leaves: waits of up to 3.4 s until the slow leader has made way, and now and then for good if no master would do better.

## Cause

The leader and the servers write one key, so a slow leader must stop them to publish. Until it does, `Heard` stands still, and short age limits wait. Servers also call a member of etcd that is slow only towards its peers, since the roll call asks for its status alone.

## Fix

None yet. The leader's word could have a key of its own, which servers merge into the watermark. The roll call could time a read that needs the quorum.

## Test

`sim.TestBugReadsOfExpiringCellsWaitWhileASlowMasterLeads`, which is expected to fail.

## Cost

No cell expires early or returns.
