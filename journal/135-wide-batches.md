# Wide batches: a timetable for calls, and a wait for syncs

The timetable has since been replaced: see [450](450-a-write-queue-for-each-server.md).

## Problem

An unsorted batch of 1,000 rows has ten for each of 96 servers, and two for each of 490. A call costs as much CPU as 60 rows, and a log
append, which is three syncs, as much as 550 ([sizing](../docs/operating/sizing.md)). On one machine, the same rows cost 3 CPU-seconds a million
on 6 servers, and 12 to 15 on 96. Small calls were shared only beyond four to a server, and small records never waited for company.

## Options

**For the calls,** when a client has several wide batches under way:

1. As it was.
2. One call at a time to each server, which takes all that has gathered (e467691).
3. A timetable: all calls leave together, every 100 µs times the number of servers, and at least every 10 ms.

One client and 96 servers. Every run was overloaded, so read the throughput and the CPU, one or two runs each:

| | 1 | 2 | 3 |
| --- | --- | --- | --- |
| one very busy machine: thousand rows a second | 162, 192 | 283, 218 | 308, 302 |
| CPU-seconds a million, in the cluster | 15.3, 12.5 | 9.1, 10.6 | 8.9, 8.5 |
| in the client | 3.6, 3.4 | 2.1, 2.4 | 2.1, 2.1 |
| 16 servers on each of 6 two-core machines: thousand rows a second, at best | 207 | 234 | 249 |

**For the syncs.** No client can help if there are many, each with one batch under way. But the server can wait, if it is told that a
small call is part of a wide batch. 15 servers of 2,000 tablets, each with the customer's traffic, from 8 clients, on one busy machine and its disk:

| | calls a second | syncs a second | cores | batch p99 |
| --- | --- | --- | --- | --- |
| as it was | 21,800 | 21,500 | 7.7 | 25 ms |
| marked calls wait up to 6 ms | 21,900 | 6,200 | 4.5 | 15 ms |

We did not build relays, which would gather many clients' rows for a group of servers. They add a hop, and send every byte twice.

## Choice

The timetable, and the mark, for batches that go to ten servers or more. A lone writer waits for neither, and a narrow write never
boards a wide one's call. The price is some 8 ms at the median when the cluster is lightly loaded: see 137.

## Wrong guesses

That calls were the larger half. At the customer's traffic it was the syncs, and the timetable does nothing for those.
