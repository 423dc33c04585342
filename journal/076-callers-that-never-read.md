# Callers that never read

## Problem
A request was read and decoded before anything admitted it, connections were unlimited, and a reader that stalled kept its
snapshot and its chunk for a minute. `e2e/memory_test.go` gives a server 64 MiB each of buffer and cache, and then 4,000
connections of both protocols that come back every few seconds. They send scans, large writes and parts of requests, and never
read. For 12 s honest clients meanwhile write and read back through each protocol, and have the table flushed.

## Options
On 16 cores of a shared machine, the first row once and the last twice. The middle row ran once on cores that others were using.

| | peak RSS, MiB | honest rounds: native | Bigtable | flushes | worst round, s |
| --- | --- | --- | --- | --- | --- |
| no budgets | 11,007 | 0 | 0 | 1 | |
| budgets that evict; strangers and known callers take turns | 1,506 | 12 | 1 | 47 | 4.8 |
| **and strangers hold half at most** | 1,230, 1,230 | 328, 362 | 93, 84 | 401, 432 | 1.7, 0.9 |

On the busy cores the last design gave 1,229 MiB, and 49, 16 and 125 rounds. Go's soft limit in this test is 1,216 MiB.

Plain limits, with no eviction, were not built: those who stall would get all of them.

## Choice
One small package, `budget`, serves connections, requests, reads and answers in both protocols; [limits.md](../docs/using/limits.md)
has the numbers and the gaps. Room is taken when a request's length is known and before it is read. A caller that stalls loses
its connection, but only when somebody else needs the room.

gRPC has no hook between a message's length and its body. The gateway reads both itself, through two methods of gRPC's stream
that are exported but not promised, and learns that an answer has left when its buffer comes back. The price is that it refuses
compressed requests, and that an upgrade of gRPC may break it, which every one of its tests would show.

What it costs ordinary traffic, in two runs each of `tern bench fleet --devices 1000 --seconds 8`:

| | CPU s a million: without | with | scan p50, ms: without | with |
| --- | --- | --- | --- | --- |
| native, 800,000 readings and 2,000 scans a second | 7.36, 7.64 | 7.86, 7.83 | 2.01, 2.26 | 2.22, 2.20 |
| Bigtable, 300,000 and 300 | 15.7, 15.6 | 15.4, 14.3 | 5.35, 5.33 | 5.31, 4.79 |

That is 5% one way and 5% the other, which these runs cannot tell from noise. A native call allocates four more times.

## Wrong guesses
- That taking turns would protect honest callers. Each turn waited for an eviction, at each of several budgets in a row.
- That the first test was a siege. Its clients came back only when cut off, and most were refused and then sat still. The
  design with turns passed it with 288 native rounds.
- That a budget of bytes bounds memory. A byte of CBOR, or two of protobuf, can decode to a struct of a hundred.
