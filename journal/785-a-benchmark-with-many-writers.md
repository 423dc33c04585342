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

## What has been run

**There is no baseline yet.** The largest run had 3 servers, 1,000 tablets and 20 clients, on a machine with a load average over 400, so its times say nothing.
Measure d2cf9130 with the command in the workload's page. Its 256 clients need at least 15,360 open files with 60 servers, and 30,720 with 120.

With a load average of 700, two cases of `TestScaleVariants` failed under the race detector, because their clusters did not start in two minutes.
Two runs by hand had not started theirs after 100 s either. Later, one at a time and at 400, all passed.

## Wrong guesses

- `fleet`'s search for the victim's devices compared each device with each of its tablets. That is 8 billion pairs here, so it is now a binary search.
- `syncs_per_s` looked like a count of `fsync`. The storage nodes count a segment's sync and its mark's as one.

## A first attempt at a baseline

The command for a tenth of the customer (60 servers, 200,000 readings a second, 256 writing clients) ran six times at d2cf9130 on a quiet EPYC. A time limit of 143 s ended each after its `warm` phase, so **there is no baseline yet.** Allow about 400 s.
That phase carried 79,000 to 95,000 readings a second, with a batch p99 of 9 to 11 s. In two runs whose host was short of cores it carried 36,000 to 42,000. It still made look-ups and connections, so it may understate the steady rate.
