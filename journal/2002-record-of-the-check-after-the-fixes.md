# The check after the fixes

Ten runs with new seeds struck `cb623dcf` under load, recorded what clients sent and got back, and audited the rows at the end. No seed was run twice, and no limit was changed.
**None lost a write or gave a wrong answer, and no node crashed. Three broke the limit of one second (P40, P41), with five stalls of 1.01 to 2.13 s.**

All ran on one machine of 32 cores, four at a time, each on cores of its own. Builds and tests of idle priority also used four of the six cores of 97004 and 97007 to 97010.
[The run of 0.1.0 on many machines](1037-the-check-of-the-release-on-many-machines.md) has not been repeated.

## The promise check

These are runs of [the promise check](../test/promises/README.md). Each had its own traffic and 20,000 readings a second asked of `test/outside`, and includes a power cut of all.
The median second carried 19,000 or more, save in 97005, where it carried 17,000. All but 97003 had Tern's default settings.
The nodes of 97006 were built with clocks that can be set, and those of 97008 to use relays among four servers. The others ran the unchanged program.

| seed | faults | cores | s | faults dealt | broken | stalls over 1 s | longest stall | longest outage |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 97001 | part 1 but for its last accident, bridges, quota | 8 | 1084 | 49 | none | 0 | 0.95 s | 37.11 s |
| 97002 | eight of the nine, and a fourth swap of addresses (parts 5 and 6), TLS | 8 | 351 | 10 | none | 0 | 0.92 s | 35.16 s |
| 97003 | B2, B8 and B9 of part 2, tiny, off-site | 8 | 469 | 7 | P40 | 1 | 1.14 s | 35.80 s |
| 97005 | part 4, TLS, off-site, with no earlier version | 8 | 711 | 13 | P40 | 1 | 1.01 s | 35.97 s |
| 97006 | eight of the ten of part 3 | 8 | 660 | 9 | none | 0 | 0.63 s | 37.10 s |
| 97008 | the six faults of relays and two stalling servers (part 6), TLS, `RELAYS=1` | 6 | 326 | 9 | P40, P41 | 3 | 2.13 s | 36.37 s |
| 97009 | B1, B16 and the commands of part 2 | 6 | 146 | 5 | none | 0 | 0.18 s | 35.22 s |

**The nine faults that the release's check skipped were all dealt, and nothing broke during or after them:** B9's loss of every master's records in 97003, and the other eight in 97002.
The two off-site runs each lost their site, and the new site had what it must.

**Not dealt, for lack of time:**

- Part 1: all masters go back half a second.
- Part 2: the eleven faults of B3, B17, B50, B54 to B57, B68 and B76.
- Part 3: a server's clock ahead while the leader's is behind, and a person who ends the lag.
- Part 4: nodes of an earlier version. That fault is counted in 97005, but it had no such program. No run had a rolling upgrade, a real disk or `RELAYS=crowd`.
- Part 5: a store, the leader and all nodes at new addresses, both faults of host names, and the move of every folder.
- Part 6: both faults of replays, and the lost journal.

## A second checker

It is not in the repository. Three client processes use the Go client, the Bigtable API and HTTP against the unchanged program, while tablets split, merge and move.
Each row must be linearizable, and every tablet must serve within 60 s. It judges no wait of a second. The tables are audited before and after a last kill of all.

| seed | cluster | faults | load | slowest recovery | verdict |
| --- | --- | --- | --- | --- | --- |
| 97004 | 74 servers, 6 storage nodes | 15: kills, cuts, resets, lost packets and a stutter. Two were kills of all. | 25,513 calls in 150 s | 28.5 s | Held. One row of 6,000 had too many overlapping calls, and was not judged. |
| 97007 | 4 servers, 3 storage nodes, and a bucket on versitygw | 24: kills, SIGTERM, pauses and cuts, and a bucket that fails, hangs or is late | 102,774 calls in 150 s | 8.2 s | Held, on 1,000 rows. |
| 97010 | 14 servers with relays, 5 storage nodes, TLS | 16: kills, SIGTERM, pauses, cuts, resets and delays. Four were power cuts of many nodes. | 29,126 calls in 110 s | 7.2 s | Held, on 2,000 rows. |

After each run the checker was given forged copies of the record, and objected to all 475.

## The five stalls

| seed | longest wait | when | the checker woke late by | cores busy | what the servers logged |
| --- | --- | --- | --- | --- | --- |
| 97003 | 1.14 s, a batch | 13 s after held writes were released, while tablets of the table and the catalog split | 0.25 s | not measured; 92% a little later | no slow request |
| 97005 | 1.01 s, a scan | 4 s after a zone's storage nodes lost power | 0.23 s | 94% | no slow request |
| 97008 | 2.13 s, a scan | in the load's first second, before any fault | 0.23 s | 90% | no slow request |
| 97008 | 1.21 s, a batch | in the calm after a frozen relay was fenced | 0.37 s | 94% | no slow request |
| 97008 | 1.85 s, a scan | in the calm after packets from a relay were held | 0.21 s | 91% | a write of 657 ms, with 569 in `order`, and 81% pressure on the cores |

The checker's lateness is its worst in that fault or calm. The share of busy cores is over ten seconds, and counts work of idle priority.
The check files the last stall under P41, because the fault before it has packets in its name. That fault had ended, so it is of the same kind as the others.

**No cause was established.** The load shares its cores with the cluster, and they were nearly full, so the wait may lie in the check's own process as well as in Tern.
But the checker's lateness is too small to account for the two longest. All five count as broken, and fit B104 of the [known issues](../README.md#known-issues).

## Every promise

The numbers are those of [the list](../docs/developing/promises.md). *Held* means that these runs tried the promise and saw no breach, at their small size and only in the clauses that the checkers cover.
So P10 was not tried with 2,000 tablets and 20 GB of log. The known issues stay open, whatever this table says.

| promise | | verdict | runs that judged it |
| --- | --- | --- | --- |
| P1 | acknowledged writes survive | held | 10 runs |
| P2 | they are on two machines | held | 4 runs |
| P3 | reads see them | held | 10 runs |
| P4 | rows are atomic | held | 10 runs |
| P5 | scans are exact | held | 10 runs |
| P6 | fencing | held | 7 runs |
| P7 | no wrong answer | held | 10 runs |
| P10 | recovery in 60 s | held | 10 runs |
| P12 | refused is never applied | held | 10 runs |
| P13 | unknown is at most once | held | 10 runs |
| P14 | errors are refused or unknown | held | 7 runs |
| P15 | conditional writes | held | 10 runs |
| P16 | aggregates | held | 10 runs |
| P17 | deletes | held | 10 runs |
| P18 | versions | held | 10 runs |
| P19 | filters and row sets | held | 10 runs |
| P20 | order in batches and bulk writers | held | 10 runs |
| P21 | calls end with their contexts | held | 7 runs |
| P23 | Bigtable's codes | held | 10 runs |
| P25 | ScanCells | held | 7 runs |
| P26 | drops of rows | held | 10 runs |
| P27 | repeated drops | held | 7 runs |
| P28 | the truth about tables | held | 7 runs |
| P29 | changes of families | held | 7 runs |
| P30 | backups | held | 8 runs |
| P33 | imports | held | 97009 |
| P34 | no early expiry | held | 10 runs |
| P35 | expired cells go in time | held | 7 runs |
| P36 | servers' timestamps | held | 7 runs |
| P37 | wrong clocks | held | 97006 |
| P40 | no stall over 1 s | **broken** | broken in 97003, 97005, 97008; held in 97001, 97002 |
| P41 | nor when packets are lost | **broken** | broken in 97008; held in 97001 |
| P42 | without a leader or a quorum | held | 97001 |
| P43 | partial cuts | held | 97001 |
| P44 | new clients | held | 7 runs |
| P45 | no errors from restarts and drains | held | 97001 |
| P46 | no crash or hang | held | 10 runs |
| P47 | one lost disk | held | 4 runs |
| P48 | stores on empty folders | held | 97001 |
| P49 | disks that hang, fail or fill | held | 97001 |
| P50 | a full cluster | held | 97001 |
| P53 | a master catches up | held | 97001 |
| P54 | old and empty masters | held | 97001, 97005 |
| P55 | init | held | 97001 |
| P56 | a replaced master | held | 97001 |
| P57 | recover-master | held | 97001, 97003 |
| P58 | replacing masters | held | 97001 |
| P60 | drains | held | 97001 |
| P73 | commands and the status | held | 97009 |
| P74 | what is gone stays gone | held | 10 runs |
| P75 | abandoned attempts undo nothing | held | 10 runs |
| P76 | no read waits for the time | held | 7 runs |
| P77 | disks replaced in turn | held | 97005 |
| P78 | copied folders | held | 97005 |
| P79 | new addresses, names and paths | held | 97002 |
| P80 | instances | held | 97009 |
| P81 | protected tables | held | 97009 |
| P82 | relayed writes | held | 97004, 97008, 97010 |
| P83 | a lost relay costs under 1 s | held | 97008 |
| P84 | journals | held | 7 runs |
| P85 | bridges | held | 97001 |
| P87 | a server that keeps stalling | held | 97002, 97008 |
| P88 | reductions | held | 10 runs |
| P89 | the HTTP API | held | 10 runs |
| P91 | a point has what was acknowledged | held | 97003, 97005 |
| P92 | its rows are as they once were | held | 97003, 97005 |
| P93 | the copy's age | held | 97003, 97005 |
| P95 | a new site from the copy | held | 97003, 97005 |
| P98 | carried log records | held | 97008 |
| P101 | a table's size limit | held | 97001 |
| P38 | the lag is shown and ended | not judged | Its fault was not dealt. |
| P63 | earlier versions are refused | not judged | Its fault was not dealt. |
| P90 | a rolling upgrade | not judged | Its fault was not dealt. |
| P8, P9, P11, P22, P24, P31, P32, P39, P51, P52, P59, P61, P62, P64, P65, P66, P67, P68, P69, P70, P71, P72, P86, P94, P96, P97, P99, P100, P102, P103, P104 | | not judged | Neither checker gives them a verdict. |

Of 104 promises, 68 held, 2 were broken, and 34 were not judged. Nor was anything judged that only the manual promises.
