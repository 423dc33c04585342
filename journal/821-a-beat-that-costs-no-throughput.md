# A log sends on the longest beat that costs no throughput

## Problem

Logs synced as often as they could, whatever the rate. At moderate rates, syncs and wake-ups were half of all CPU. `replica.gather` waited up to 6 ms after large records,
12 ms after those marked unhurried, and never after single rows.

## Options

- **A fixed wait.** In trials on 82e4e8d6, 10 ms cut syncs from 2,300 to 850 a second, and 4 ms took single rows from 83 to 50 µs. But 16 callers who each wait for their answer would lose most of their throughput.
- **A wait on the storage node.** That saves syncs, and none of the messages and wake-ups, which cost as much.
- **Waiting until a lull,** as before. A client that merges many callers into a few calls looks like a lull.
- **Trying it.** Compare the throughput of one period with that of the next, on another beat.
- **Direct writes** saved 30% of a bare sync. Syncs are now 37% of a storage node's CPU with single rows, so that is about 4% of a cluster's. It was not built.

## Choice

Trying it, in `wal/gather.go`. The beats are 1.5, 3, 6 and 12 ms, and single rows stop at 3. They are aligned to the time of day, so that logs which share a node share its commit without any agreement.
A log has no beat until two of its records overlap. `replica.gather`, `Urgency` and the request's `Unhurried` are gone.

With 20,000 single rows a second on three servers, each log sent 40 messages in 120 ms for 125 records. With 400,000 readings in batches, it sent 10 for 48.
In a model, 2 or 16 callers who wait for each answer keep over 95% of their throughput.

These are from the runs of [820](820-one-journal-on-each-storage-node.md), on 12 cores for 12 and 10 s. The fill leaves the logs hot, so journals have little part in them.

| `tern bench fleet` | | before | after |
| --- | --- | --- | --- |
| `--rate 500000 --devices 1000` | cores | 2.84; 3.30; 3.19 | 2.44; 2.04; 2.10 |
| | batch p99, ms | 11.3; 12.6; 12.2 | 18.1; 16.8; 17.1 |
| `--unbatched --rate 50000 --devices 100` | cores | 3.78; 3.92; 3.88 | 2.47; 2.01; 2.10 |
| | write p99, ms | 4.8; 6.8; 6.1 | 9.2; 6.3; 6.5 |
| | lone write's median, ms | 1.46; 1.59; 1.92 | 2.03; 1.56; 1.75 |

## Wrong guess

That bytes measure throughput. A longer beat makes the client merge more rows into each call, which then take fewer bytes, so the log took the beat for harmful.
Counting cells took the storage nodes from 0.90 to 0.54 cores at 20,000 single rows a second, in one run each.

## Later details, as of cluster version 7

A log with several callers sends at most once in each *beat*: up to 3 ms for single rows, and 12 ms for batches, unless 256 KiB are waiting. Beats are aligned to the time of day, so many logs' records reach a node together.
About once a second the log tries a longer or a shorter beat, and it keeps the longest that costs no throughput. A lone writer and the catalog never wait for a beat.

| log | its segments go to | nodes sync |
| --- | --- | --- |
| *hot*: over 64 MiB a minute, until it falls to half that. Also the catalog's | any volume, so that many disks share a replay | the segment |
| *quiet* | with ten servers or more, the volume of the server's relay group, which changes every ten minutes | their journal |

A log that is in use rolls when its row or its group's volume changes. A group's logs also name the same witnesses.

A relay may bring a quiet segment's records (`store.carry`), each with its offset. A node takes one only at the end of its copy, while the writer's stream is open, and then answers only the relay.
The writer's next message on that stream says what offset it goes on from. The node passes over bytes that it already has.
