# The check of the second site

Somebody who had written none of `tern follow` and `tern promote` ([entry 1490](1490-a-second-site-applies-net-effects.md)) checked them on real processes.
Faults broke nothing. Three bugs were found by reading the code and the manual's limits, and all are fixed: [B1015](bugs/3015-b1015-a-longer-age-limit-lost-cells-at-a-replica.md),
[B1016](bugs/3016-b1016-a-first-copy-kept-cells-that-had-expired.md) and [B1017](bugs/3017-b1017-a-replica-applied-a-large-write-in-parts.md).

## Under faults

`test/sitecheck/run` starts two clusters of three masters, three servers and three storage nodes, and two followers, in a network namespace.
Calls begin at a steady rate, whatever the answers, on 1,000 rows: puts, overwrites, batches, every delete, increments, additions, drops and lists of drops.
Faults come two at a time. Nodes, whole sites and followers are killed or paused; nodes and followers are cut off; tablets are split, merged and compacted; families are dropped and made again, and their limits change.
It seeds under load, and fails over as planned. It then drops the old table, seeds that, and promotes it with the followers frozen and cut off.

The judge folds the source's stream, and checks it against the record of the calls and against the table. That gives each row's states.
Every read of the replica must be one of those, in order, and no earlier than a consistent token or the promotion has promised.

| seed | calls a second; seconds of faults each way | acknowledged; refused; unknown | pairs of faults | reads of rows judged | tokens | wrong rows |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 500; 45 | 53,108; 484; 851 | 21 | 102,904 | 64 | 0 |
| 2 | 1,000; 90 | 138,535; 118,553; 7,664 | 29 | 102,465 | 53 | 0 |
| 3 | 1,000; 90 | 179,563; 46,537; 3,515 | 39 | 49,616 | 16 | 0 |
| 4 | 1,000; 90 | 124,012; 85,862; 5,750 | 29 | 29,025 | 8 | 0 |
| 6, with the fixes | 500; 45 | 56,838; 4,922; 729 | 21 | 38,680 | 12 | 0 |

Seeds 1 to 4 ran before the fixes, and changed no age limit. The check now sets one and lifts it again. With that, seed 6 fails on the old program: the promoted table lacks 63 cells, which is B1015.

The machine was badly overloaded, with a load of 100 to 800 on 32 cores. So no time was judged.
Two runs side by side, of seeds 5 and 6, failed with no verdict: their sources' etcd answered nothing for three minutes. In the same minutes it also timed out in other clusters on that machine, which had no faults.
Seed 6 was then run on other cores and with its data in memory, for the row above.

## The promises

| promise | verdict |
| --- | --- |
| P290: each row is as the source's once was, and never goes back | Held under faults. Broken by B1015, B1016 and B1017. It is still narrower in two cases, which the manual names: while cells are copied after a longer age limit, and for over 256 MiB to a row in one batch. |
| P291: no other writer | Held. Puts over HTTP, additions, drops, changes of families and a restore under its name were refused. No woken follower changed a promoted table. The gateway, the import and the bridge have tests of the author's. A read-only source refused puts, additions, drops, changes of families and a running bridge, which exited and skipped nothing. |
| P292: tokens | Held, for all three ways of making and checking one. |
| P293: a planned failover loses nothing, and an unplanned one no more than it says | Held under faults. Broken by B1015. |
| P294: Kafka | Held with the real broker, over and back, with the default group and with a named one. `ingest.TestBridgesSkipNoMessageThroughFailingOverAndBack` keeps the second. |
| P295: refusals | The second site's master was rolled back. It refused to serve, and after `recover-master --accept-loss` the status and the follower said that the table must be copied again. The other refusals were not tried again. |
| P296: times | Not judged. A planned promotion of an idle table took 1.3 s. |
| The runbook, with TLS and tokens | Held, over and back. It lacked two steps, which it now has: to stop the old site's bridges, and to point a third site at the new source. A protected table must have that lifted before it is dropped, as the error says. |
| A full replica | It stopped, said why, and caught up once its limit was raised. |
| A replica of a replica | It followed, also through its source's promotion. |
| Erasure | A drop is listed by `tern table drops` at the second site, with the backup that may have its rows. |

## Two limits that were in question

**Over 100,000 changes to a row in one batch.** A reader could see a row that never was, and a promotion could keep it. That is a fault, B1017.

**A token that reads a table also reads `TABLE.kafka-offsets`.** That stays. The table has the names of groups and topics, positions, and digests of mappings. It has no key, value or secret, and the other way is to let a follower write at the source.

## Not checked

Power cuts, clocks that differ between the sites, a tiered replica, a kill in a first copy of more than a second, and any large table.
Any token that reads a table can report a replica to its source, and so hold up that table's consistency tokens or take the 16 places. That was read, and not tried.
