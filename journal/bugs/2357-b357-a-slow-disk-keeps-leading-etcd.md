# B357: a master with a slow disk holds up recovery

## How it showed

An independent test of the core made each sync of the master that led etcd take 0.6 s, and killed one of 12 idle servers. Its tablets took 85 s, 92 s and over 90 s. With the slow disk under a follower they took 1 to 5 s.

## Cause

Partly by reading. etcd's leader sends heartbeats between its syncs, so it goes on leading, and calls pass `etcd.CallTimeout`. All servers then advance the late watermark, which adds syncs, and the fence loses the race of B356. In those runs the lead had moved by the end, so a slow member that `etcd.steer` keeps in use may matter too.

## Fix

That of B356, which ends the race. On a crowded machine the test's recovery then took 25 to 32 s in four runs, and with the earlier program it had not ended after 60 s.

The slow member still led etcd, which under load was not enough: see [B548](2548-b548-a-slow-member-went-on-leading-etcd.md).

## Test

`accidents.TestBugAMasterWithASlowDiskHoldsUpRecovery`, which was the expected failure.

## Cost

None.
