# B548: a master with a slow disk went on leading

## How it showed

An independent test of the core delayed each sync of the master that led etcd by 300 to 500 ms, under a light load on 24 to 40 servers. A killed server's tablets were unserved after 100 s.
With the same disk under a follower they took 3 s. B357 had been called fixed after runs with 12 idle servers.

## Cause

Nothing moved etcd's lead from a member that is slow and alive. And a master calls only its own member, so if it also led Tern, its calls timed out even once that member followed.
B470's watch should then have made it resign, but took a read that timed out for a reason to begin counting again.

## Fix

etcd's leader samples Raft's progress. If a follower has synced an entry 50 ms before it, for two seconds in five, it hands over to that one. Equally slow members do not take turns.
Tern's leader counts a read that times out as slow, and knows the other masters from a mirror, since it may be unable to list them.

The first attempt compared each member with what had been sent. A slow leader also sends late, so all looked late. The handover alone then cured 300 ms, and not 500.

## Test

`accidents.TestBugAMasterWithASlowDiskGoesOnLeadingEtcd`, `sim.TestBugALeaderWhoseReadsTimeOutGoesOnLeading` and `embedded.TestALeaderHandsOverOnlyToAVoterWithAFasterDisk`.
The first began as one more check in B357's test, and passed without the fix: with syncs of 600 ms the lead moves anyway.
The case that showed it served again after 1 to 3 s in four runs, with syncs of 300 to 900 ms.

## Cost

Each master wakes 20 times a second. At a handover, a change that is on its way to etcd can be dropped, and is repeated after its timeout of 3 s.
