# B56: if only the masters missed the catalog's server, no server was recovered

## How it showed

No master could call the server that had the catalog, and another server died. The masters took turns to resign, and the dead server's tablets stayed unserved.

## Cause

The masters have one voice in the vote on a server, so that one bad observer fences nobody. But a leader can find no orphan without the catalog.

## Fix

After five rounds the leader asks the other masters, as for [B55](555-b55-a-leader-missed-the-storage-nodes.md). If none reaches more, it fences the owners of the catalog that it misses.
It does so only if it reaches at least half of the servers, directly or through another, and one of them can take tablets. A master that cannot be asked, directly or through a server, gets no turn first: it is likely to be cut off itself.

## Test

`sim.TestBugACatalogThatOnlyTheMastersMissStopsEveryRecovery`. For the opposite, `sim.TestOneBadObserverFencesNobody` and `sim.TestALeaderThatIsCutOffMakesWay` are unchanged.

## Cost

That server's tablets go through a recovery, though clients could reach it. If no master has a way to most servers, nothing is fenced, and a catalog on one of those still stops recoveries.

## Second review

Attacked in the simulation. Three faults were found and fixed, and each test failed first:

- A deposed leader that could not hear etcd, and missed the catalog's server, fenced it. That harm came with the fix. A leader now confirms its term before it fences a server that is cut off
  (`sim.TestADeposedLeaderFencesNobody`).
- If every master missed most servers, the catalog stayed where it was. Servers that the leader calls through another now count as reached (`sim.TestBugMastersThatMissMostServersRecoverNobody`).
- Servers that the leader missed had no vote. With half of them silenced so, a catalog's server that was cut off from all others was never fenced. They are now asked through their relay,
  which costs a second call to each in every round (`sim.TestServersThatTheLeaderMissesKeepTheirVotes`).

Still open: masters that have no way to most servers, even through another. `sim.TestBugMastersThatMissEveryServerRecoverNobody` is an expected failure.

## Third review

The masters missed one to three of five servers. Then each server in turn was killed, paused for 2 or 30 s, or restarted while a storage node was off. In those 60 simulated cases, which were not kept,
the row was served within 60 s and no other server was fenced. The leader's check of its term, and the seal by a server, were only read.

## Through the storage nodes

**Fix.** A server that is of any use is reached by storage nodes. So a leader that has no way to most servers, and knows of no better master, now [uses relays](555-b55-a-leader-missed-the-storage-nodes.md#through-other-nodes), and storage nodes are relays too.
If it makes way for a master that it cannot ask, it keeps them for its next term. A relay whose port is closed does not pass for the death of the server behind it.

**Test.** `sim.TestBugMastersThatMissEveryServerRecoverNobody` is unchanged, and now passes. `TestMastersThatMissEveryServerAndEachOtherRecoverAServer`.
`TestTheDeathOfARelayFencesNoServer` failed 5 of 5 times without that last rule.

**Cost.** A storage node reads the list of servers from etcd for each connection that it relays. The death of a server that is called through a relay is noticed only when its lease ends.
Masters that reach no server and no storage node can do nothing, as if none led.

A reviewer let the leader use relays for every server. Then a server, a storage node or a master was paused, a master was cut off from etcd, or a timeline began. In 24 simulated runs, which were not kept,
no read was stale, no other server was fenced, and the row was written within 38 s.
