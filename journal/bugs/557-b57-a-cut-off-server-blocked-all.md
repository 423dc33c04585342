# B57: one cut-off server stopped garbage collection, balancing and drops of tables

## How it showed

A server that had been fenced for a cut joined again, with a lease and no tablets. For as long as the cut lasted no file was deleted, no tablet was balanced, and no table could be dropped.

## Cause

The collector and a drop need an answer from every server that has a lease, since any may hold a tablet. The balancer waited for every server's first report.

## Fix

- An incarnation that no master polls within 5 s marks itself `unused` in etcd, and must take that back before it claims a tablet. The collector and a drop read the mark after
  they have read or erased the rows, and pass over such a server. The leader's own memory would not do: a deposed leader can still give out tablets.
- A server that only the leader misses is not fenced. After five rounds the leader's calls to it go through a server that reaches it (`control.CallVia`), and calls that hang are ended.
  Polls are not relayed, so it gets no more tablets.
- A server that is shunned, is not `unused`, and can no longer be reached at all is fenced again.
- The balancer does not wait for a server that has been silent for 10 s.

## Test

`sim.TestBugACutOffServerWithNoTabletsBlocksAll`, `sim.TestAServerThatOnlyTheMastersMissHoldsUpNoChore`, `sim.TestAServerThatIsCutOffTwiceHoldsUpNoChore`,
and for the opposite `sim.TestAServerTakesNoTabletWhileEtcdCallsItUnused`.

## Cost

One more read of etcd for a drop, and for each span that is collected. Two writes to etcd for a server that waits for its first poll. A server of an earlier version sets no mark, so it still holds these up.

## Second review

Attacked in the simulation, and not broken. An old offer of a tablet that reaches an `unused` server after the table was dropped, or its files were deleted, opens nothing, since the claim fails
(`sim.TestALateOfferToAnUnusedServerOpensNothingThatIsGone`). A relayed drop of rows that is broken off by a change of relay ends as unknown, and is not sent again
(`sim.TestARelayedDropOfRowsIsNotRepeatedByAnotherWay`).
