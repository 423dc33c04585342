# The gateway keeps the line that stock clients lack

It builds the gateway's part of [1181](1181-one-design-of-the-write-path.md).

## Problem

Offered twice its capacity through the Bigtable API, a cluster soon answered nothing, and closed its callers' connections ([B830](bugs/2830-b830-a-surge-closed-stock-clients-connections.md)).
A native client has a window that shrinks. A stock client has none, sends 64 KiB of each call unasked, and never repeats a write with the server's time.

## Options

The first four were reasoned, and not built.

| option | why not |
| --- | --- |
| Only the process's gate, and the client's windows behind it | The gate sees cores, and a gateway's calls mostly wait for owners. They would all be decoded, and then wait for room in the order in which they came. |
| Refuse whatever the gate refuses, with its time to come back | A batch would come ten times in its 2 s, and one with the server's time would be lost in the first burst. |
| Serve the newest first | Writers who wait for their answers would starve at the bottom of the line. |
| A fixed limit on calls, or one by the deadline | An owner that is stuck, or a slow disk, fills it. |
| **A limit only while successful calls are slow, and a line that admits by time** | |

## Choice

Package `gateway/intake` has a line for each token, table and direction. The table is guessed from a request's first bytes, before it gets credit to send the rest.

- While a flow's mean answer is slower than its usual one, it has as much under way as it finished in 100 ms and one and a half usual answers. "Usual" is learnt from calls that had no crowd about them.
- A call joins the line if it can expect its turn within a quarter of its time. That is what lets the line drain soon after a surge. One that stock clients do not repeat may use three quarters, of up to ten minutes.
- Each refusal names a later time than the last, up to 2 s. So in a long overload an excess call costs one refusal, and in a short one it comes back in time.
- The connection's reader refuses, with trailers that are prepared and that HPACK has in its table. With a goroutine and a new status for each, 7% of the capacity for small writes was answered at five times (one run, on a busy machine, with a saturated generator).
- Decoding a large request, and encoding a scan's rows, take a core from the process's gate. The gate charges time, not weight, so a call to the gateway's own server is not counted twice and needs no exemption.
  The gateway must name the table by its ID, or the gate takes it for another table to which a flood should yield.
- A `MutateRows` of several entries no longer joins a round. It could never be merged, and paid for two pings.

## Measurements

`tern bench surge --api bigtable`, with surges of 5 s. Nodes share two cores, and the generator has eight. Old and new ran in turn, three times, three loads at once, on a machine with nothing else.
The new program has the gate and the client's windows too, so this is not the intake's gain alone. The capacity is each run's own, from trials of 0.8 s, and some are plainly too low.

| load | capacity, old; new | answered, old | answered, new | back after, s, new | closed connections, old |
| --- | --- | --- | --- | --- | --- |
| batches, 2 times | 205,000 to 388,000; 315,000 to 524,000 | 90, 199, 97% | 137, 109, 96% | 0.5 to 1.2 | 0 to 7 |
| 5 times | | 24, 14, 14% | 107, **78, 78%** | 0.7 to 1.1 | 43 to 66 |
| small writes, 2 times | 28,000 to 41,000; 59,000 to 67,000 | 148, 188, 74% | **77, 83, 70%** | 0.7 to 2.0 | 0 to 55 |
| 5 times | | 24, 18, 24% | **33, 34, 54%** | 0.1 to **2.4** | 133 to 263 |
| scans, 2 times | 1,250 to 1,560; 1,140 to 1,510 | 39, 73, 84% | 98, 101, 115% | 0.9 to 1.7 | 0 to 5 |
| 5 times | | 23, 21, 21% | **71, 66, 61%** | 0.8 to 1.5 | 5 to 8 |

Bold figures miss the goals of 90%, 80% and 2 s. The new program closed no connection. The old one was back within the 3.5 s that followed in 2 runs of 18.
With small writes at five times the generator was up to 280 ms late, and reading and refusing a call is a large part of what serving it costs.
The p99 of another table's requests was 50 to 240 ms beside twice the batches or scans, and 0.5 to 2 s beside small writes. That is far from twice the calm one.

With Google's Go client, and all nodes on one core, 48 writers who wait got about 200,000 readings a second from either program. Offered 900,000 with deadlines of 2 s, the old one answered nothing from the third second on, and the new one 100,000 to 300,000.
Offered 2,250,000, the old one answered nothing from the second or third second on. The new one answered 1,000 to 129,000, and had not always recovered 4 s later.
Python's data client stored all of 30,400 rows beside such a surge, half of them with the server's time (one run, on a busy machine).

A calm 200,000 readings a second cost 9.5 to 10.1 CPU seconds a million before, and 9.5 to 10.4 after.

Tried and not kept: 30 ms in place of 100, with reads four times as heavy. It was no better in two runs each on a busy machine. Nor did leaving scans out of the gate show a difference there.

## What was not deleted

1181 expected the eviction of slow writes to go. It stays, with `slowServers`: the intake leaves a stuck owner's calls alone on purpose, and the client's window queues them but does not give their memory back. The dating of pauses keeps a promise, and the budgets guard memory.
`pulse`, `stranger` and `instances` are now packages of their own. Three tests moved with them, unchanged.

## Wrong guesses

- That a slow disk would be told from overload at once. The limit must first fall until few calls are under way. With a mean for "usual", calls were refused for over 5 s in 14 of 80 seeds, so it now rises at once. The dip remains.
- That a refusal is cheap for the client. Google's Go client parses a call's details again for each entry, at 1.5 µs a time.
- That a stalled call could be ended without its connection. A caller with a thousand more in the queue would then keep others out for longer, so the connection is still closed, once the gateway has read all that has come.
