# B56: if only the masters missed the catalog's server, no server was recovered

## How it showed

No master could call the server that had the catalog, and another server died. The masters took turns to resign, and the dead server's tablets stayed unserved.

## Cause

The masters have one voice in the vote on a server, so that one bad observer fences nobody. But a leader can find no orphan without the catalog.

## Fix

After five rounds the leader asks the other masters, as for [B55](555-b55-a-leader-missed-the-storage-nodes.md). If none reaches more, it fences the owners of the catalog that it misses.
It does so only if it reaches at least half of the servers, and one of them can take tablets. A master that cannot be asked, directly or through a server, gets no turn first: it is likely to be cut off itself.

## Test

`sim.TestBugACatalogThatOnlyTheMastersMissStopsEveryRecovery`. For the opposite, `sim.TestOneBadObserverFencesNobody` and `sim.TestALeaderThatIsCutOffMakesWay` are unchanged.

## Cost

That server's tablets go through a recovery, though clients could reach it. If every master misses most servers, nothing is fenced, and a catalog on one of those still stops recoveries.
