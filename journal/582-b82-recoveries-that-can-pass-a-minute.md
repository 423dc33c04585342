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

A second review found a third, which is fixed:

- A receiver refused a gateway's request if the gateway had no lease at that moment (B1). A request that was on its way while the gateway took a new one passed, and undid an acknowledged write
  (`sim.TestBugARequestOutlivesTheLostLeaseOfItsGateway`). That needed a pause in which the gateway's clock stood still, within 5 s of an outage.
  The server's key now says that its lease is a new one, and a receiver refuses attempts whose reading is older than its first sight of that.
  Earlier versions do not, so no lease is regained while such a server is `Alive`, or such a master is registered. A master whose own lease has just ended is not seen.

That review read every other use of the servers' keys and of the roster, and ran no test of these:

| Place | If the server comes back |
|---|---|
| Sealing, `closeUnusedLogs`, `accept-loss`, orphans, the ends of logs | They go by the incarnation's fate. |
| Closing a table or a family, and `discard` | They wait for each unsealed incarnation to answer. Only one whose key says `unused` is passed over, and that regains no lease. |
| Orders: drops of rows, changes of families, flushes and the like | They are repeated for the owner in the catalog, or end as unknown. |
| The collector's `askWriters` and `secureRows` | Its files stay, and the catalog is flushed. |
| `heldRows` and `loggedRows` | It counts as silent and is fenced, and its log is read. |
| The cluster's time, and a server's own witnesses | A server with no lease is not asked, as before. |
| The cluster's version | A server of an earlier version regains no lease. |
| `expireLogs` | Its log goes by age, as if it had not answered. |
| `tern drain` | It may say "empty" early, as before. The mark stays, so the tablets move. |
| Relays, status, the checker, the balancer and the assigner | They refuse, report or skip it for the moment. Storage nodes look at the keys only to relay. |

**What is left.** A replay takes time by the size of the log and the number of heirs, and after a power cut with a storage node off it begins only after about 27 s.
The closed segments could be replayed during that wait. That was not tried.

## Test

`sim.TestBugAFreezeOfTheMastersCostsEveryServerARecovery`, `sim.TestServersOutliveRepeatedFreezesOfTheMasters` and, on real processes, `e2e.TestBugAFrozenMasterHasEveryServerFenced`.
For the races, `registry.TestAnIncarnationRegainsItsLeaseOrIsDeclaredDeadButNotBoth`. For the opposite, `sim.TestAServerThatFailsWhileTheMastersAreFrozenIsRecovered`.

`sim.TestBugALongReplayBeginsOnlyAfterTheWaitForAStorageNode` is an expected failure. It stands in for large logs with a delay.

## Cost

A server that fails during an outage of etcd, or within 5 s after it, is recovered up to 5 s later. Each round of collection reads the incarnations once more. A server that regains its lease reads them too, which was not measured with many servers.
Each receiver then refuses the first attempts of its gateway, which are sent again. The records of servers, incarnations and masters have a new field each, which older nodes ignore.
