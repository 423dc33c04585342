# A lightly loaded server runs on one of Go's processors

## Problem

Sixty servers at 200,000 readings a second took 7 cores against an aim of 6, and 166 small batches a second took 0.65. Profiles by `perf`, on a busy machine, gave these shares in percent:

| | servers: wide | small batches | storage nodes: wide | small batches |
| --- | --- | --- | --- | --- |
| Go's scheduler | 24 | 28 | 24 | 20 |
| `futex`, partly within that | 10 | 14 | 11 | 10 |
| sockets | 17 | 24 | 17 | 16 |
| `fdatasync` | | | 12 | 24 |
| `pwrite` | | | 6 | 7 |
| notes of witnesses | | | 5 | 0 |

Sockets and files are the floor of this design: about half of a storage node's cost for small batches.

## Options

Fixed numbers of processors, with 20 servers and 9 storage nodes on four cores, in one run each. For this the storage nodes' syncs gave up their processor at once.

| processors | servers' cores | storage nodes' |
| --- | --- | --- |
| the default | 1.26 | 0.60 |
| 2 | 1.22 | 0.65 |
| 1 | 1.02 | 0.67 |

Two save nothing, since one is still idle and gets woken. A storage node needs a second thread during each sync in any case. These were not built:

- **A commit in the goroutine that received the append.** By the profile it would save up to 15% of a storage node, but the pings of reads would wait for the disk.
- **Sending records from the appending goroutine.** With one processor that hand-over wakes no thread.
- **One sync for a commit.** The mark's is 13% of a storage node with small batches, and is what shows a loss.
- **Fewer checks with etcd.** They bound how far the masters' records can go back unnoticed.

## Choice

A server that has used under 0.3 of a core for a second gets one processor. It gets them all after 8 ms of unbroken work, when a goroutine has waited 5 ms, above 0.4 of a core, and for a recovery.
Requests and stints look at the load, at most every 5 ms. Setting `GOMAXPROCS` turns this off.

These ran in turn on a quiet machine of 32 cores, before relays carried records. The first rows are the calm half of the command in [929](929-the-first-second-with-a-zone-down.md).

| | 8f239e57 | with this |
| --- | --- | --- |
| wide cluster: servers' cores | 5.44, 4.94, 4.59 | 3.71, 3.89, 3.81 |
| with the storage nodes' | 7.98, 7.12, 6.58 | 5.68, 5.95, 5.91 |
| batch p99, ms | 44, 37, 44 | 37, 37, 38 |
| scan p99 | 6.5, 6.9, 8.9 | 4.8, 5.4, 5.8 |
| `fleet --schema event-serialized --rate 3000 --devices 100 --seconds 5`: CPU s per million | 227, 235, 238 | 196, 216, 183 |
| batch p99 | 4.6, 4.3, 4.1 | 4.3, 19.5, 6.9 |
| `--schema latest --devices 1000`: CPU s per million | 510, 525, 465 | 405, 390, 353 |
| get p99 | 2.0, 2.2, 1.9 | 2.6, 2.5, 2.1 |
| multi-get p50 | 4.7, 5.2, 4.3 | 7.3, 6.9, 6.2 |

**It costs a multi-get 2 ms on an idle cluster,** since its parts on one server now run in turn.

## Wrong guess

That the log's writer and the storage node had wake-ups to spare. Most of the waste was spread over every hand-over in the server.

## Later details, as of cluster version 7

Within its memory limit, a server that would collect more often than every 10 s lets up to 768 MiB of garbage gather first, unless `GOGC` is set.
On Linux, in a cluster of 32 servers or more, one that uses under 0.3 of a core runs on one thread at a time until work waits, unless `GOMAXPROCS` is set.
On Linux 6.12 and later, servers and storage nodes ask the kernel for short time slices (`sched_setattr`). That needs no privilege, and gives them no more of the cores.
