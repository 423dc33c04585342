# B71: a first start that was cut short could not be repeated

## How it showed

A first `tern up` was interrupted in its first second, and every later one in that folder hung. With three masters, a power cut during `tern init` left one with a log, and `tern init` was refused for good.

## Cause

The order to found a cluster was only in memory. After a restart, a master with any data of etcd counted as taken, though it had no cluster, and with an empty log it never got a quorum either.

## Fix

- A master whose label names no cluster, and whose sound log shows that it never voted or heard from a leader, discards that data. It has promised nothing.
- Any other keeps its data. The order is noted in its label before etcd starts, so it reports the founding as under way, and `tern init` goes on with the same cluster on the others.
- `tern up` repeats the order until some master's label names a cluster.

Discarding all data that has no cluster in its label would be simpler, but the founding may have been acknowledged by then.

## Test

`TestBugInitThatWasCutShortCannotBeRepeated`, `tern-up-cut-short.sh`, and `TestUpServesWhereverItsFirstStartWasKilled`.

## Cost

The label has a new field, `Founding`, which earlier versions ignore.

## Second review

A first `tern up --masters 3` was killed with all its nodes after 0.3, 0.6, 1 and 1.6 s. Each time the next one served, and made a table.

`tern-up-cut-short.sh` fails on 7b6468c and passes now. By reading, the data that `recover-master` makes is never discarded as unbegun, since it has had a leader.
