# A cold start of a thousand nodes

## Problem

The first cold start of 1.2 million tablets since [880](880-the-master-holds-outlines.md) took 88 s, with 2.2 GB in the leading master. The aims are 30 s and 2 GB.
All machines lost power with unflushed logs, after a zone had been lost, so 386 logs held all the tablets.

## Options

These are the seconds at which each stage ended, from the logs of [942](942-record-of-a-thousand-nodes-with-relays.md). All the changes came between runs 1 and 4, so only the stage tells what each gained.

| stage | run 1 | 4 | 6 | 8 | what changed |
| --- | --- | --- | --- | --- | --- |
| etcd answers | 11 | 7 | 6 | 7 | Its database is read ahead. It was also smaller, with fewer witnesses: 108 MB in run 1, 61 in run 4 and 37 in run 6. |
| the vote is over, and a master leads | 20 | 12 | 13 | 13 | A node whose check of the vote was slow rests before the next. Each lists the storage nodes once, and not eight times. |
| the servers have joined | 24 | 18 | 20 | 16 | A mirror no longer sorts its records for each change, which was a quarter of a server's CPU. This stage got no shorter. |
| most tablets are dealt out | 34 | 28 | 28 | 22 | The master sizes its lists first, and lets garbage take 30% of a large heap. |
| all are served | 88 | 41 | 49 | 34 | [B186](bugs/686-b186-a-late-worker-stalls-a-replay.md) had cost 40 s. |

Reasoned, and not built:

- **One recovery worker for each log,** when logs are nearly as many as servers. It saves the exchange of pieces, but the busiest server would get a third more.
- **Joining a replay before reading the rows.** In run 6 a worker still gave up on another 287 times, and the last logs took 8 s longer than most.
- **One watch for all nodes of a machine, or changes in batches.** Each of 1,000 nodes hears of every other's arrival.

## Choice

All of the table. **Memory is within its aim, at 1.3 to 1.4 GB. The time is not.**

Half of it passes before any tablet is dealt out, while 1,000 nodes vote, list and register at three members of etcd, whose tunnels were over four fifths busy in run 1.
The replay then takes 12 s or more, with up to 284 of the machines' cores busy, of which the workers have 336. A customer's 600 servers would have four times as many.

## Wrong guess

That outlines would be most of the master's memory. They are about 230 MB, and their copies and garbage were several times that.
