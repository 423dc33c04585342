# B1115: a compaction undid later splits

## How it showed

Independent tests of the core and of the operator's tools both followed the manual's advice, to split a table for a load after compacting it. Seven or eight splits succeeded, and within 40 s the table had one tablet again.

## Cause

`tern compact` returns before the master moves the table's cuts off deleted rows. That began 5 s later, and judged the cuts that existed then. A new leader did it again, for as long as the collector had not purged the table's files.

## Fix

A split within the compacted rows waits until the cuts have moved, and ends the pause of 5 s. The erasure's record in etcd then says `CutsMoved`, so no later leader moves them again. A new leader refuses splits until it has read those records.

| other way | why not |
| --- | --- |
| `tern compact` returns only when the cuts have moved | Every compaction would take as long as a visit to each tablet. After a timeout, later splits would still be undone. |
| Remember the cuts that existed | That list can have a million keys, must outlive the leader, and is made of the keys that are to be erased. |
| Mark each cut with its time | It changes the catalog's rows. A split at an old cut that is about to go would still be told that the cut exists, and then lose it. |

## Test

`sim.TestBugACompactionUndoesLaterSplits`, with the leader replaced before the splits, after them, and not at all.

## Cost

A split just after a compaction waits for one order to each of the table's tablets, and for the merges of the empty ones, at 25 to 90 a second. It also waits while a tablet of that table is not served. Servers' own splits do not wait, since they cut at rows.

If moving the cuts fails for good, the log asks for another `tern compact`, and the next leader no longer tries by itself.
