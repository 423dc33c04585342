# B82: recoveries that can pass 60 s

## How it showed

Most masters freeze, etcd ends every lease when they wake, and every healthy server is fenced. With large logs, that recovery can pass 60 s. So can one with few survivors, or after a power cut with one node off.

## Cause

A server that loses its lease is always fenced, and a replay takes time by the size of the log.

## Fix

None. **A fix of the first case was built and undone** (7e85a34a, f7ba4ecc, 48f1d565, fd87f32d). A server whose lease ended within 5 s of an outage of etcd took a new one for the same incarnation,
on the condition that it was still `Alive`, and the leader waited for that. The expected failure passed. But much of the code counts on a lease never coming back, and two reviews found three places that the fix had missed:

- `tern accept-loss` for the catalog's log took a server with no lease for fenced. If it came back, acknowledged writes were lost.
- A request that a gateway had given up, and that was on its way while the gateway took a new lease, undid an acknowledged write (B1).
- An eviction only ended the lease. A server that was cut off took a new one, and its tablets never flushed.

Each was repaired, and `accept-loss` keeps its check that a server was declared dead. But the second repair could not see a master of an earlier version whose own lease had just ended, and a dozen other uses of leases had only been read.
This bug delays a recovery, and that fix could lose data. So a lease that has ended is again lost for good.

In the other cases a replay takes time by the size of the log and the number of heirs. After a power cut with a storage node off, it begins only after about 27 s.
The closed segments could be replayed during that wait. That was not tried.

The fix of [B8](508-b8-log-tail.md#a-witness-that-is-away-during-the-seal) added a case that does not depend on size. After a power cut, a log waits if one holder stays off, and in another failure domain so does a witness.
In the simulation, with 16 storage nodes of which those two shared no volume, the row was served after 5 min 7 s. The wait is kept, since without it an acknowledged write can be lost.

## Test

`sim.TestBugAFreezeOfTheMastersCostsEveryServerARecovery` and `sim.TestBugALongReplayBeginsOnlyAfterTheWaitForAStorageNode` are expected failures. The second stands in for large logs with a delay.
So is `sim.TestBugARecoveryWaitsForAWitnessThatStaysOff`. `sim.TestTheWaitForAWitnessIsExplainedAndEndsWithoutAPerson` shows that its wait ends.
The other tests in `bug_frozen_masters_test.go` pass, and hold what another attempt must keep. That of the gateway's request needs a lease that comes back, so it is only in fd87f32d.

## Cost

None.

## Later

The masters' own etcd no longer ends leases when they wake from a freeze ([1530](../1530-a-lease-runs-while-etcd-answers.md)). The first case remains with an outside etcd, which is what the simulation has.
