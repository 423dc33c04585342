# A crowded log waits longer, and the gateway's readers rest

## Problem

A single write cost 96 µs through the gateway and 18 natively, at 50,000 and 150,000 a second. In profiles, the storage nodes had 22% and 44% of that: a commit takes about a millisecond of CPU,
and each log made 333 a second. The gateway's readers were woken for every packet, and found one or two calls. Scheduling was a fifth of the cluster's CPU, and reading the sockets a tenth.

In a surge of small writes from 400 connections, a quarter of all CPU went to the readers, mostly in system calls for one refusal at a time.

## Options

Figures marked *busy* are single runs on 12 cores of a busy machine, which the nodes shared out with the generator. The others had 12 cores for the nodes and 20 for the generator, on a quiet one, for 6 s.
**Through the gateway the generator, a plain grpc-go client, was the limit:** it takes 85 to 115 µs a call, and carried about 170,000 of the 200,000 a second that were asked for.

| change, by itself | job | CPU s per million: without, with | |
| --- | --- | --- | --- |
| a beat of 6 ms for rows | native, 150,000, *busy* | 17.4, 13.0 | p50 4.6 to 5.8 ms |
| | native, 400,000 | 9.2 and 10.1; 9.3 and 7.7 | |
| | gateway | 51.5, 50.7; with rests 43.4, 42.1 | |
| a beat of 24 ms for batches | 600,000, *busy* | 4.66, 3.93 | p99 17 to 28 ms |
| readers rest for 1 ms | gateway | 50.7 and 51.5; 42.1 and 43.4 | on an overloaded host: no gain |
| rounds every 6 ms, not 3 | gateway | 42.1, 38.2 | dropped: a round that misses the log's beat would take 17 ms |
| hot logs use the nodes' journals | native, 400,000 | 9.3 and 7.7; 7.6 and 7.3 | dropped: within the noise, and batches went from 3.93 to 4.73 |
| readers rest after a refusal | surge of twice the capacity | answered 63% and 65%; 77% and 80% | at five times, 10% and 24%; 9% and 18% |
| late connections wait for each other | 960 writes from 32 distant connections, by the fake clock | 126 calls to owners, 70 | its CPU was not timed alone |

One loop that polls all sockets was not built. A reader may have to wait, under TLS or for a caller that does not read, and would then stop the loop.

## Choice

- **A log with two records in each of its longest beats may double that.** The trials that guard callers who wait for each answer are as they were ([821](821-a-beat-that-costs-no-throughput.md)).
- **A reader rests while its calls would only wait for the next round,** if 128 are being written and its own come under 2 ms apart. All rests end on the same millisecond.
  Meanwhile the socket has a high `SO_RCVLOWAT`, or the kernel would wake a thread for each packet all the same. A ping, or a handler that waits for the caller, ends the rest. A scan on such a connection loses up to 1 ms.
- **It also rests after a refusal,** for about four calls and at most 50 ms, unless the connection carries other flows.
- **Connections that answer a ping late go on together,** for four more turns of 2 ms. Each used to get a round of its own, so busy or distant callers shared little.

The gateway's evictions, `slowServers`, dating of pauses and budgets all stay. They bound memory and keep late writes out, and nothing here does that for them.

`tern bench fleet --unbatched` gained `--callers`, since 1,000 cannot make 400,000 calls a second that take over 2.5 ms. Its writers now wake four times a millisecond, and still time each write from when it was due.

`sim.TestASurgeCostsWaitingAndTheClusterComesBack` changed. Its reads through gateways named a key, and [such reads now share calls](1460-gets-share-calls.md), so they overloaded nothing. They are now ranges, as the native ones were, with the same limits.
The old reads remain as a fifth case, in which nine tenths of all that is offered must be answered.

## Wrong guesses

- That a rest after a refusal could always last 50 ms. On a connection with hundreds of calls a second, the burst after a rest overflowed the line, and the refusals began the next rest.
  In that test four seeds of six then failed, with 83% answered at worst. With rests of four calls, eight seeds gave 98% or more.
- That cheaper refusals would mend a surge of five times. There the generator runs up to a second late, and so do its answers to pings. Writes that are let in then seem to fail, and the intake, which times only successes, would see no crowd.
  That is read from a profile and the code, and is not mended.
- That a rest could be taken above TLS. A read there returns one record, however many have come.
