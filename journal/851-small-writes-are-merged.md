# A connection's small writes are merged

## Problem

Each single-row write through the gateway had its own goroutine, contexts, admission, ping and part in the client's queue, and allocated 10 KB.
Twelve cores were full at about 60,000 calls a second. The target is 150,000 at 55 CPU seconds per million, and 4 cores at 20,000.

## Options

All figures are from `tern bench fleet --unbatched --api bigtable --seed 81 --server-cpus 0-11`, on a quiet machine of 32 cores, three runs each in turn.
**The runs took only 4 or 5 s,** with 200 or 500 devices, and the two halves of the table had different machines.

| | cores at 20,000; write p99, ms | carried of 150,000 a second; CPU s per million |
| --- | --- | --- |
| grpc-go, each call alone (e42047f1) | 9.9–10.0; 11–25 | 54,000–62,000; 179–199 |
| [our own frames](850-grpc-on-a-framer.md), and merging | 9.4–9.6; 8.8–10.9 | 96,000–107,000; 97–105 |
| with the log's beat, the stores' journal and [852](852-chunks-and-cheaper-calls.md) (2f785fe7) | 7.6–8.0; 8.6–10.4 | 88,000–94,000; 100–110 |
| that, and merged writes skip the delay of the client's queue | not run | 78,000–83,000; 126–133 |
| that too, and a busy connection's rounds go every 3 ms, 1.5 ms before the log's beat | 8.9–9.1; 8.7–10.0 | 84,000–87,000; 113–118 |
| that too, and table servers have `GOMAXPROCS=2` | 5.7–5.9; 11–23 | not run |

[This patch](851-small-writes-are-merged.patch) has the last three. The frames and the merging were not measured apart. Skipping the queue's delay should have cost little if rounds were large, so they were not:
a count showed three calls in each. A round waited only while eight calls were being written, and a log's beat answers nearly all at once.
The rule now goes by the peak of the last 20 ms. By the fake clock, that took 1,000 writes from 220 calls to 108.
**Its gain in CPU is not measured.** On a starved machine, where the timer began most rounds, it changed nothing.

Not built: one queue for each owner across connections, which would be a second batcher beside the client's; and merging gets, since a read goes to one tablet and few would share one.

## Choice

One queue for each connection. A round takes one ping, and its calls for one owner are one write with one set of terms.
That write gets one attempt (`client.WriteOptions.Separate`). Any refusal sends a call down the old path, alone, so no call waits for another's tablet, and the codes have one source.

- Only calls that set cells of one row are merged, on a connection that has taken an answer.
- They share a deadline only if theirs are within 50 ms and a sixteenth of each other.
- Puts to one column that ask for the server's time never share a call. The first version missed that, and `TestPutsThatReachTheGatewayTogetherAreVersions` caught it.
- Refused calls must give back their places before they go alone. In the other order they count twice, and overflow the queue for places.

The tests in `merge_test.go` were seen to fail without the first ping, without the later ones, with unknown outcomes sent again, and with deadlines shared freely.

**The targets are missed.** What is left is mostly wake-ups of threads. Before the log's beat, at 20,000 calls a second on eight cores, the table servers switched 52,000 times a second and the storage nodes 56,000.
That is about 55 µs of charged CPU for each. The generator, a plain grpc-go client, takes 5.5 cores for the same 20,000 calls, and 10 at the top.
Its 1,000 callers would also need answers within 6.7 ms to reach 150,000.

Next, measure the rule of the peak. Then try fitting `GOMAXPROCS` to the load, which saved a third here at a cost in the tail, and calling the gateway's own server without a socket.

## Wrong guesses

- That gathering for longer would save CPU. Most calls were not being gathered at all.
- That a shared machine could rank these options. Its runs differed more than the options did.
