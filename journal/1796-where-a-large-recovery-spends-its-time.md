# Where a large recovery spends its time

## Problem

The logs did not say. Now each fence, search and recovery worker ends with a line that has its steps. This is one run of d703cc5e: 600 servers and 397 storage nodes on 42 machines of 8 cores, 1.2 million tablets and 2,000 writers.
The figures are seconds from the fault: the median, or half, 90% and all of the tablets.

| | a machine is cut off | the leader's zone loses power | a cold start |
| --- | --- | --- | --- |
| tablets; MB in a log | 28,013; 21 | 409,286; 27 | 1,200,002; 33 |
| a master leads | | 2.8 | 6.5 |
| leases have ended | 1.7 | 3.4 | 8.8 |
| logs are sealed | 2.6 | 5.1 | 11.1 |
| the catalog serves, all of it | 3.8 | 8.4 | 15.0 |
| tablets are dealt out | 4.1 | 10.4 | 20.7 |
| claimed | 4.3 | 12.3 | 24.8 |
| logs are sorted | 5.1, 5.7, 6.0 | 16.2, 21.4, 27.5 | 29.5, 35.8, 43.2 |
| tablets serve | 5.3, 5.8, 6.8 | 19.5, 23.9, 29.5 | 32.4, 37.3, 44.3 |
| the worst batch; its goal | 10; 5 | 36; 15 | |

**The last tablets waited for one worker to read and sort their log.** In the zone that took up to 17 s, and after the machine's loss at most 1.5. The machines had 6.5 of their 8 cores busy, half of the servers' part in the kernel at first, and round trips of up to 120 ms.
A segment is read a megabyte at a time, in turn. Before that come many steps in etcd, one after another, and the master's own work.

## Options

The master took about 16 µs of a core for each tablet, on one machine with 100,000 lost of 300,000. One profile each, in CPU seconds:

| | before | after |
| --- | --- | --- |
| Outlines are decoded in place, and not as whole rows into growing lists. | 0.66 | 0.3 |
| A plan is encoded once, and not for each worker. | 0.45 | 0.27 |
| Go's collector, by both | 0.33 | 0.15 |
| At the workers, new tablets are inserted into the layout. It was sorted for each batch, under the lock of all writes. | 5.8 | 1.6 |
| A search rests for twice its length while workers are at work. The catalog's servers listed for | 7.5 | 6.3 |

Those servers had 37,000 tablets each, so the fourth row gains far less at full size. The fifth is for the cold start above, where a second search took 8 s of the master's cores and found only rows that had been dealt. It has no test.

With all five, the tablets were back after 10.8, 8.0 and 14.6 s, and without them after 16.3, 13.8 and 21.6. The last two pairs ran in turn, on five cores of a crowded machine.

Reasoned, and not built:

- **More than 32 lists at a time.** That would save about 0.5 s after a machine's loss. But a cold start's answers would then share the master's link, and might all run out of time.
- **Reading a segment ahead.** It helps if round trips are the limit, and adds to the queues if the links are. This run cannot tell, since [a fault of the writers](1795-writers-hear-of-reassignments.md#wrong-guesses) filled the links too.
- **No pacing for logs of up to 32 MiB.** That would fit only the benchmark, whose logs are a few minutes old.
- **Standbys that follow the servers' heartbeats.** In the simulation, a new leader needs another 1.1 s to find a silent zone's servers.

## Choice

The five. **The goals were missed in that run, which had none of them.**

The next run had them, but still the writers' fault, and missed the goals too: a machine took 6.1 s, a zone 28 and a cold start 47.
In the zone, dealing ended 1.9 s after the catalog served, where it had been 2.4. But the catalog's claims took 3.2 s each, which is about one timeout of a call to etcd. That was not traced. The logs, of 38 MB, again took up to 14 s to read and sort.

## Wrong guess

That the workers' cost for each tablet would be the largest term. A profile of one machine had no large function, at about 150 µs a tablet. The run above waited for its logs and for etcd.
