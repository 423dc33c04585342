# The small writes of all a gateway's connections share a round

## Problem

At 20,000 single rows a second through the Bigtable API, the cluster took 8 cores, and the aim is 4. [Merging](851-small-writes-are-merged.md) had a queue for each connection.
But stock clients keep a pool, and the benchmark has eight connections to each gateway. Each had about eight calls under way, so few rounds had two calls for one owner.

## Options

Cores at that rate, by `tern bench fleet --unbatched --api bigtable --devices 200`, in runs of 4 or 5 s.

On 12 cores of a quiet machine:

| | cores | write p99, ms |
| --- | --- | --- |
| a queue for each connection (8f239e57) | 8.1, 8.1, 8.3 | 14.4, 10.8, 9.1 |
| **one queue, which sends 1.5 ms before the log's beat** | 5.5, 5.1, 5.0 | 10.7, 10.4, 12.2 |

Fewer processors for the table servers, at 8f239e57, in one run each. These are the servers' own cores, and the scans' p99:

| `GOMAXPROCS` | 12 | 6 | 4 | 3 | 2 | 1 |
| --- | --- | --- | --- | --- | --- | --- |
| those single rows | 6.6; 16 | 6.0; 5.9 | 4.6; 9.5 | 4.9; 6.8 | 3.9; 5.9 | 2.7; 15 |
| tidy batches, 500,000 a second | 1.9; 11 | | 1.6; 4.9 | 1.7; 5.3 | 1.4; 5.0 | 1.4; **42** |
| messy ones by Bigtable, 150,000 | 4.1; 15 | | 3.6; 14 | 3.8; **56** | 3.6; **48** | |

So it pays only where the processors are nearly all busy, and there a scan waits behind the three goroutines that pack and flush.

With the one queue, on six cores of a shared machine, whose runs differ by a quarter. [The patch](957-one-queue-for-a-gateway.patch) has the switches.

| | cores | write p50, ms | CPU s per million at 60,000 |
| --- | --- | --- | --- |
| a round also begins when half the callers are back | 3.3, 3.5 | 5.2, 5.2 | 80 |
| **only when all are** | 2.6, 3.4 | 4.8, 5.4 | 72 |
| that, 1.0 or 2.2 ms before the beat | 3.4; 3.2 | 5.2; 5.5 | 86 for the second |
| that, and readers sleep until the beat, with `SO_RCVLOWAT` raised so that no packet wakes a thread | 2.4 | 6.0 | 62 |
| the first, and readers sleep for 1 ms; until the beat; that without `SO_RCVLOWAT` | 3.5; 3.3; 3.4 | 5.4; 6.5; 5.8 | 78; 74; 73 |

Sleeping readers save up to a seventh, but a get on the same connection would wait for the beat too. Gets are still not merged: a read goes to one tablet, so that needs a new call,
and at a few thousand a second hardly any two are under way between one gateway and one server.

## Choice

The two in bold. A round pings each of its connections, and all its calls were read before any ping went, so none was made after another had been given up.

Connections must not hold each other up. One that has not answered its ping in 2 ms gets a round of its own, and is not waited for again until it has been in time.
Answers that a caller has no room for go to a goroutine. `TestConnectionsShareWritesAndNoneHoldsUpTheOthers` has both. Calls share a round only if they have the same token.

What is left at 50,000 a second: the scheduler 19%, reading packets 16%, the storage nodes 17%, writing answers 7%. A bare gRPC server's 26 µs is the floor for a call.

## Wrong guesses

- That a round of half the callers was large enough. With steady arrivals it began just before the beat, and left a small round behind.
- That the servers held the rate to 95,000 a second. With 200 devices, two of the generator's writers have 46% of the rows and an eighth of the callers.
