# Gets share one call for each server

## Problem

A get was a scan of one row: a call of its own, a place at the gate, a snapshot, a question to the storage nodes, and two system calls at each end.
In a profile of 512 callers, the row itself was a sixth of the servers' CPU. A multi-get was a call for each *tablet*, so 20 keys cost as much as 18 gets.
Through the gateway each get also had a goroutine, three contexts and a decoded request.

## Options

1. **One loop in each server, that polls its sockets and runs small calls to completion.** Not built. It saves the wake-ups, but not the system calls, which were 28% of a native get.
   It also cannot run in the simulation or under TLS without a second transport.
2. **Many calls on one connection.** Not built. Each call would keep its gate, snapshot and contexts.
3. **Many keys in one call.** Built. The client has a queue for each table and server, with the window, the line and the delay of the write queue.
4. **A beat for fence checks,** so that all readers of one millisecond share one. Tried on top of 3 ([the patch](1460-a-beat-for-fence-checks.patch)), and dropped.

The figures are of `tern bench gets --devices 500`, with the nodes on six cores of a busy machine, in one run each of 2 to 5 s.

| | before: a second; CPU s per million | with 3 |
| --- | --- | --- |
| 512 callers | 73,000; 77 | 247,000; 19 |
| through the gateway, with its short cut | 31,000; 185 | 90,000; 62 |
| that with TLS | 21,000; 279 | 80,000; 71 |
| 16 callers | 20,600; 222 | 20,200; 184 |
| `--messy --flush` | 37,000; 153 | 107,000; 50 |
| `--keys 20` | 4,000; 1,370 | 31,000; 178 |
| that through the gateway, which gives it a goroutine | 2,600; 2,210 | 19,000; 296 |
| `--keys 5000 --callers 4` | 159; 28,000 | 164; 23,800 |

| fence checks | one in flight, as before: a second; CPU s per million; p50 in ms | one in each millisecond |
| --- | --- | --- |
| gets of 16 callers | 22,100; 179; 0.69 | 8,300; 199; 1.82 |
| gets of 512 callers | 353,000; 12.3; 1.36 | 253,000; 12.8; 1.97 |
| 4,000 scans a second | 2.46 cores; p50 1.85 | 2.14 cores; p50 2.28 |

## Choice

The third. A call has up to 128 keys, and one fence check, which is asked for after the last of its snapshots. So busy readers share a check without waiting for a beat.
Asking *before* the snapshots would overlap better, but a fenced server could then report a cell as expired that the new owner had replaced in time.

- **It is only a short cut.** The server answers from memory, and leaves out a row that is over 16 KiB, needs storage, waits for an abandoned write, or meets any error. The client scans for those, and puts the others among them.
  So no caller waits for another's bucket or damaged file, and errors have one source. Callers share a call only if their filters are equal.
- **A queue whose calls bring few rows is bypassed** for 256 gets, so a cold table pays for the attempt once in 257.
- **Refused gets come back together.** If they fell back to scans, which cost four times as much, an overloaded server would stay so.
- **It is the method `read`,** with a flag. Rights, limits, metrics, alerts and the simulation's traps then needed no change.
- **The gateway learns from a get that it has served in full.** For 2 s, a request on that connection whose bytes differ only in the key is not decoded at all. The reader hands the key to the client's queue,
  and whoever receives the owner's reply writes the answers, with one write for each connection. Nothing validates a filter or a table's name a second time, and the owner checks the token at each call.

A cold get, and a multi-get of thousands of keys in few tablets, gain next to nothing.

## Wrong guesses

- That a beat for fence checks would add to the gain, as it had without shared calls. Callers who wait for their answers only came back more slowly. For scans it saves 80 µs each, and adds 0.4 ms to the job with the tightest limit.
- That a request which names one key in its first field has one key. A message may have its set of rows in two pieces, so the gateway learns only from a decoded request with one.
- That callers could share the reply's block, since they only read it. The gateway's encoder gives a block's columns room to spare as it goes, and the race detector saw two goroutines do so.
  Each caller with a goroutine now gets a copy of its rows. The figures here and in [1462](1462-record-of-small-calls.md) are from before that, which adds work to the client and none to the owner.
