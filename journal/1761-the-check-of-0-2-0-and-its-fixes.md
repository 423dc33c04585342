# The check of 0.2.0, and of its fixes

Each part was tested on separate processes of the unchanged program, by somebody who had written none of it, on three to five cores of a crowded machine. The first three had about 50 minutes, and the others about 25.
[The table](2000-record-of-every-known-bug.md#since-cluster-version-7) has each find.

| part | code | finds | of those, caused by a fix | what held |
| --- | --- | --- | --- | --- |
| The core, under open-loop load (seeds 150001 to 150029) | 0310481c | 5 stalls | | No write was lost and no answer wrong. Three runs of 298,000 calls in all were judged by a checker that caught every forgery. |
| Clients, bridges, imports | 0310481c | 12 | | 1.8 million acknowledged writes through faults; 17,000 exact reads; 1,050 imports of several files. |
| Streams, the second site, erasure, the upgrade | 0310481c | 8 | | 30 failovers and back through faults; about 100 erasures, after which the disks had no dropped value; the upgrade from 043d5399. |
| Fixes of time, status, splits and replicas | 5c1388a0 | 5 | 3 | 7 power cuts; 57 tables that were compacted and split through faults; 19 promotions. |
| Fixes of formats, the engine, imports and the gateway | 7a8427c0 | 6 | 2 | Wide rows and changes of rules against models, also across an upgrade. |
| Fixes of the bridges | 80f125e5 | 4 | 4 | 550,000 Kafka messages through kills and restarts, judged by their final values. |
| Fixes of relays, assignment and scans (seeds 160001 to 160021) | d5d9b237 | 1 fix that is incomplete | | Two histories of 151,000 calls; 1,301 long scans against a model; 1,006 tables through kills. |
| The mends of the bridges' fixes | 182d8cbb | 1, and 1 fix that is incomplete | 1 | |

So ten of the eighteen finds in fixed code were new bugs, and three of them lost or overwrote a write. One more find came of two fixes that were made side by side: one added a checksum to offsets, and the other packed them without it.

## The promise check on the last code

Seed 170001, parts 1 and 7 with streams, on e2af362d: four servers on 14 cores, 31 faults in 893 s, cut short for time, and audited. No write was lost. **It failed:**

| broken | evidence | cause |
| --- | --- | --- |
| **P7, P28** (K97) | One scan by a Go client got "no such table" after 4.6 s. The masters had been recovered from the leader's folder 26 s before it began. The table had then been dropped and made again, with an ID of the new generation, 7 s before. A server had been cut off from all but the clients for 3 s, and had just been fenced. The leader's log has no later drop. | Probably [B1280](bugs/3280-b1280-a-pulse-tied-a-scan-to-a-dropped-table.md), which was found later. |
| P10, P21, P35 | All in "a surge, in which a server freezes". The probe had not passed after a minute, 11 calls returned over 2 s late, and cells were read about 3 s after they had expired. | Not found. Seeds 140001 and 140002 had the like. |

The bugs' scripts ran on the other cores for the first part of it. Of the 56 for B1101 to B1149, 49 passed, six showed B1103, B1140, B1141, B1145 and B1146, and B1104's could not reach its case. One of B1103's two passed, which is chance.

## Leads that nobody has followed

All are by reading, unless seen.

**The core**

- Seen: with connections being reset, some gets waited 5 s and some writes 15 s. A trace takes a connection that the server has closed for healthy, and `late.Ask` has no limit of its own.
- A relay's deliveries have no token in their flow, so one token's flood may delay another's (P272). One table's refusal pauses a client's other relayed tables.
- Seen: two calls returned over 2 s late (P21). The like failure of seed 140007 has no cause yet.
- A gateway's caller that has left may still turn back those that share its call. A client that has gone direct does not return to a relay when it cannot reach the owner.
- Scans that wait for the bucket hold memtables, and are not cut off for it.
- A new leader shows no repairs before its first round of healing.

**The bridges**

- Seen: a Kafka bridge that is cut off from two servers goes on writing rows, while its offsets stand still for up to a minute.
- A standing `--trust-offsets` still counts if the loss also took the offsets' rows.
- A Kafka that is put back may go unseen if its topic is compacted and the copy lacks the group's offset.
- Two mappings are not rivals if they differ only in the case of the key, the zone or the unit.
- A Kafka that is put back between a proof and the first fetch goes unseen. A live MQTT message of QoS 0 that comes ahead of recorded ones of its key may have them written again.
- A bridge reads its own table's offsets without a bound.
- Not tried: unclean elections, MQTT beside servers' faults, TLS.

**The second site and erasure**

- Kafka's offsets stay behind for a whole backlog, so a promotion during one may repeat far more than some seconds.
- A first copy that begins again is recorded as a drop of all rows, which a later restore would advise repeating.
- A restored cluster issues IDs again, so a new stream could get one that its original had. `import --resume` does not notice such a restore.
- A point that is taken while a replica copies saved cells again lacks those that are yet to come.
- The record of drops names no backups of dead letters. A replica's changes of rules have no limit.

**Imports and exports**

- Seen: the wide CSV of an empty period cannot be imported, and `export --from= --to=` exports the whole table.
- Seen: an import of three files took 13 s while servers restarted. It seems to wait its 6 s more than once.
