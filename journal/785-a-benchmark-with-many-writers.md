# A benchmark with many writers

## Problem

The customer has many writers, each with ordinary batches. `tern bench scale` had one client, whose queues merge all batches for a server into few calls.
So it measured the cheapest case. It also had no Bigtable traffic, no cores but the masters', and no disturbance that leaves the steady traffic to be timed.

## Options

- **Dealing batches to clients.** The first experiment gave each new batch buffer the next client. There are 80 buffers, so it used 80 clients however many were asked for,
  and kept the limit of 64 batches in flight. A stream of devices for each client would change the workload's 16 writers, and with them when a batch is due.
  Now each writer has its share of the clients, and a batch in flight in each.
- **Cold clients.** A new client knows no tablet. A miss fetches the 1,024 tablets after its key, so random rows leave ever smaller gaps, and look-ups would go on through
  the steady phase. A write to every tablet would cost 30 million rows for 256 clients. Reads in falling order, 896 tablets apart, cost 134 for each. (Reasoned, not compared.)
- **Bigtable connections.** `fleet`'s eight to each server would make 123,000 for 256 clients and 60 servers. Each client has four, dealt over the servers.
- **Cores.** `/proc` works only on one machine. The nodes' metrics work on many, and also count syncs.
- **Each reading's wait.** `Table.Write` returns once, for the whole batch. Single writes beside the batches would have waits of their own, but a narrow write is sent without delay,
  so they would flatter. `BulkWriter` reports no successes.
- **A zone's loss.** Timed from the kill, the p99 is the recovery's length, since every batch has rows for a dead server. Timed from the recovery's end on the same schedule, it is the backlog's.
- **Who hiccups.** A fixed storage node may hold no busy log, and would then test nothing.

## Choice

[The workload](../docs/developing/workload.md#many-writers) defines the result. A zone's death is a phase of its own, and the disturbed half follows it. The zone is the leading master's, so that runs are alike.
The busiest storage node hiccups. `fleet` and `scale` share the package `disturb`.

A reading is timed when its API reports it. **On the native API that is an upper bound,** until the client tells of each server's answer: `load.Acknowledge` is where to report it.

## Wrong guesses

- `fleet`'s search for the victim's devices compared each device with each of its tablets. That is 8 billion pairs here, so it is now a binary search.
- `syncs_per_s` looked like a count of `fsync`. The storage nodes count a segment's sync and its mark's as one.
