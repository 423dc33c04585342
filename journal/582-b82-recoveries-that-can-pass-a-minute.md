# B82: recoveries that can pass 60 s

## How it showed

Most masters freeze, etcd ends every lease when they wake, and every healthy server is fenced. With large logs, that recovery can pass 60 s. So can one with few survivors, or after a power cut with one node off.

## Cause

A server that loses its lease is always fenced, and a replay takes time by the size of the log.

## Fix

The first case is fixed. A server whose lease ends within 5 s of an outage of etcd takes a new one for the same incarnation (`registry/regain.go`). An outage is 3 s without a renewal.
That is conditional on the incarnation being `Alive`, and the leader's `DeclareDead` is conditional on its having no lease, so only one of the two lands. No tablet moves before the second.
A leader that has had such an outage itself, whether or not its own lease has ended, waits up to 5 s before it declares anybody dead. A lease that ends with no outage is lost for good, as before.

These counted on a lease never coming back:

- A gateway. It sends nothing until the lease is back, and then gives up the changes that it held, as if the incarnation had ended (B1).
- The collector, which asks only servers with leases which files they read. It now waits until every `Alive` incarnation has one.
- The roster. A server with a new lease is a new member, which is judged and evicted afresh.
- Upgrades and recoveries of the masters. No lease is regained in another timeline, or if the cluster's version has passed the server's.
- A leader of an earlier version, which does not wait, and may declare dead a server that has just come back. The fence keeps that safe, and the server looks at its fate for 10 s.

A review found two more, and both are fixed:

- An eviction only ended the lease. Just after an outage the server took a new one, and a server that was cut off got no second verdict, so its tablets never flushed. `Roster.Evict` now goes on until the incarnation is dead
  (`sim.TestBugAServerThatIsCutOffOutlivesItsEviction`).
- `tern accept-loss` for the catalog's log took a server with no lease for fenced if the verdict on it had failed to reach etcd. If it then came back, its rows were not put back, and acknowledged writes were lost.
  The leader now asks etcd for its fate (`sim.TestBugAServerWithNoLeaseOutlivesAnAcceptedLossOfTheCatalog`). A leader of an earlier version does not, so no lease is regained until the rows are back.

**What is left.** A replay takes time by the size of the log and the number of heirs, and after a power cut with a storage node off it begins only after about 27 s.
The closed segments could be replayed during that wait. That was not tried.

## Test

`sim.TestBugAFreezeOfTheMastersCostsEveryServerARecovery`, `sim.TestServersOutliveRepeatedFreezesOfTheMasters` and, on real processes, `e2e.TestBugAFrozenMasterHasEveryServerFenced`.
For the races, `registry.TestAnIncarnationRegainsItsLeaseOrIsDeclaredDeadButNotBoth`. For the opposite, `sim.TestAServerThatFailsWhileTheMastersAreFrozenIsRecovered`.

`sim.TestBugALongReplayBeginsOnlyAfterTheWaitForAStorageNode` is an expected failure. It stands in for large logs with a delay.

## Cost

A server that fails during an outage of etcd, or within 5 s after it, is recovered up to 5 s later. Each round of collection reads the incarnations once more. No format or protocol has changed.
