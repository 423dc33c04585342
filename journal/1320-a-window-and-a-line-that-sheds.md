# A client's calls go through a window, and its line sheds load

This builds section 3 of [1181](1181-one-design-of-the-write-path.md), with the departures named below.

## Problem

A client bounded its writes at 128 calls for each server, and its reads not at all. Each call has a connection, so a surge opened tens of thousands.
Its queues served the oldest first, so under overload every call went just before its deadline. Four pauses added up: a server's advice, a backoff, a pace and a backlog's turn.

## Options

The model (`client/window/model_test.go`) has servers that admit 100 ms of work, batches with a part for each server, deadlines of 2 s, and a surge of 10 s. Goodput counts whole batches.

| question | option | outcome |
| --- | --- | --- |
| What does a window count? | Weight and calls, as designed | Not built. The admission measures time and has no weights, and refusals size a window of calls whatever each holds. Bytes keep a fixed bound. |
| How many windows for an address? | One, as designed | Not built; reasoned. The server refuses by table and class. One window would halve and pause for a flood, and hold up the dashboards that the server would take at once. A gateway has one client for all tables. |
| | **One for each table, for writes, reads and updates** | Each opens connections only as its answers come. |
| How large? | 128 from the start | A stall opens 128 connections from every client. |
| | **16, doubling while calm, to 128 and one for each 0.1 ms of the quickest answer** | 16 is what a pool dials at once anyway. A client 300 ms away is not held back. |
| Who goes next? | The oldest, dropping those near their deadline | Every call then waits nearly its deadline, and the servers of a batch drop different batches (reasoned). |
| | The newest | Callers that wait for their answers would starve where turns would serve them all (reasoned). |
| | Refuse on arrival, by the predicted wait | It fails calls that had the time to wait. |
| | **The oldest, until some miss their deadlines; then by slices of time, the newest first** | 1.00 of the capacity at 2 and 5 times, from 1 or 8 clients to 1, 3 or 10 servers. |

## Choice

The options in bold. What each rule adds, in the model:

| rule | without | with |
| --- | --- | --- |
| The rest of a batch goes first once a shedding line has served a part. 100 clients, 10 servers, twice the capacity | 0.59 | 0.83 |
| A pause is at most 250 ms, and not 1 s. 100 clients, 3 servers, merged calls, 5 times | 0.30 | 0.63 |
| Those passed over go only in a calm window, and are dropped at half their time. Back after, 100 clients, 3 servers, merged calls, 5 times | 2.6 s | 1.9 s |

**Dials.** A bucket for all dials would slow a new client of 600 servers, and windows already bound the dials that succeed. So only a client's dial to a node whose last dial failed takes a token, of 100 a second.
It waits for that: to fail at once with the last error would be to invent evidence of a death.

## Measured

`tern bench surge --trial 1 --calm 2 --seconds 8 --after 5`, nodes on two cores and the generator on six, four such runs side by side on a quiet machine. Three runs each of 5560627c and cd9957bc, which also has the admission.

| load | answered in time, old | new | back after, new | connections opened, old | new |
| --- | --- | --- | --- | --- | --- |
| batches, twice | 14, 22, 22% | 95, 99, 113% | 2.8, 1.1, 1.4 s | 20,000 to 23,000 | 180 to 220 |
| batches, 5 times | 9, 15, 25% | 140, 122, 80% | 2.1, 2.0, 3.8 s | 8,000 to 14,000 | 300 to 560 |
| scans, 5 times | 20, 32, 32% | 70, 52, 61% | 2.5, 2.9, 2.5 s | 25,000 to 30,000 | 3,000 to 3,100 |
| small writes, twice | 79, 96, 111% | 193, 188, 196% | 0 s | 34,000 to 45,000 | 70 to 90 |

The old program was back within 5 s in two of those twelve runs. The new percentages flatter: a rule of the admission, since changed, lowered the capacity that they are taken of, to 350,000 to 610,000 readings a second in batches (350,000 to 870,000 before) and 30,000 in small writes (39,000 to 73,000).
The scans are bound by the generator, which checks every cell and was a second late. The rule of half the time came after these runs.

With both changes, single runs on a very busy machine, the generator on four cores:

| load | capacity a second | answered in time | back after | the generator's lateness |
| --- | --- | --- | --- | --- |
| batches, twice | 925,000 | 75% | 1.8 s | 10 ms |
| batches, 5 times | 1,026,000 | 21% | not in 4 s | 1.9 s |
| scans, twice | 5,900 | 117% | 1.1 s | 0.4 s |

So the goals are not shown for batches at the full capacity. At 5 times the generator made its batches just before their deadlines. Part of that is the client, which checks and routes a batch before it queues it.
At twice, the capacity is that of one second with empty memtables. Whether flushes explain the gap was not looked into.

`tern bench fleet --rate 2000000 --devices 2000 --seconds 8` took 3.2 to 3.4 CPU seconds for a million readings in the cluster, old and new, and 3.8 to 4.2 against 3.8 to 4.0 in the generator. Both held its latency limits in one run of three.

In the simulation, where a call costs 8 ms of one of four cores, 0.99 to 1.00 of the capacity is answered on about 110 connections, natively and through gateways.

## What is left

Many clients, several overloaded servers, and batches that go direct: each server refuses different clients, and a batch needs them all. The model gives 0.63 for 100 clients and 3 servers, and 0.21 for 1,000, if calls are merged.
No order in one client cures that. A server could prefer the rest of a batch, if a call said so. Wide batches go through relays, which the model does not have.

## Wrong guesses

- That cutting all lines at the same moments makes servers choose the same batches. It does only while no window pauses.
- That a window shrinks wherever there is overload. If the client's own cores are short, nobody refuses, and every window grew to its most. So an answer that is 250 ms later than the quickest takes a call back.
- That shedding ends with its cause. Callers that wait for their answers, once shed, miss their deadlines, come again and look like a surge for ever. A line now starts afresh after 15 s.
- That a waiting scan holds nothing. It had taken its blocks from a pool, with the scan's state, and so those that were served made new ones.
- That an answer which refuses every row may widen a window. Writes then piled up during a recovery.

`TestOnlyAWriteToManyDeadServersPausesLong` is replaced by `rpc.TestAClientRedialsDeadNodesAtOnePaceHoweverManyTheyAre`.
