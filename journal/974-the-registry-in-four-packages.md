# The registry in four packages

## Problem

`registry` was three things: typed records, the detection of records that have gone back, and their snapshots. Each reached into the others' fields,
and most methods of the second began by asking whether the registry had a follower at all.

## Options

1. Give every caller two objects, the records and their follower. The storage node, the log, the master and the transport would all change, and a caller could pair the wrong two.
2. Keep one `Registry`, which reaches its follower through an interface.

## Choice

The second. `registry.Continuity` is the interface, `continuity` implements it, and a registry from `New` has one that passes every check.
`snapshot` takes a `kv.Store`, and knows no follower. `keyspace` lists every key, and which of them a snapshot leaves out. Only packages under `meta` can import it.
No key or value changed. The tests moved with their subjects, under the same names.

The price: the interface has 18 methods, and the history's record can now be written from outside its package (`ReplaceHistory`, `PutVote`).

## Wrong guess

That the history's record would go with the follower. Founding a cluster, noting boots and claiming a bucket all write on condition that it is unchanged, so it is a record like the others.
