# Bridges and imports go past a dead server

## Problem

A bridge wrote one round at a time, and a round waited for all its rows. An import used bulk writers, but stopped each second to flush them before it saved its progress. So one dead server of 600 stopped both.

## Options

| question | option | outcome |
| --- | --- | --- |
| Who keeps a row's writes in order? | The bridge, with a backlog of rows left behind | A second bulk writer in all but name. |
| | **`BulkWriter`, which now tells of each write by its number** | The bridge's own writing and resending are gone. |
| What does a bridge keep of a round that waits? | All of it | 64 MiB are a fraction of a second. In the test, it stops after 271 messages of 256 KiB. |
| | Nothing, and rewind Kafka after a failure | A row that a server finds invalid needs its message for a dead letter. And a rewind writes old values over corrections. |
| | **Copies of the unwritten and the bad messages** | They are made only if no round has been acknowledged for 50 ms, so a calm bridge copies nothing but its bad messages. |
| One fence for each round, or one for many? | For each | A bulk writer has one context, and merges rounds. |
| | **One for each stint** | It gives up if any tenure that it has covered has ended. The next stint writes again what is not known to be written. |
| MQTT | Overlap its rounds too | Not done. Each round reads the trail that the last one left, and the broker sends only so far beyond the first message that is not acknowledged. |
| The import | **Flush in the background, and then save the point at which that began** | It needs nothing new of `BulkWriter`. |

## Choice

The options in bold. Two rules keep what the fence promised. A round's tenures are entered in the fence *before* those that have ended are left, so none slips between.
And after a stint's first failure nothing counts as written, so what goes again is, for each key, a last stretch of its writes.

## What it costs

- `BenchmarkKafkaBacklog`, three runs in turn on a busy machine: 247,000 to 276,000 readings a second before and 240,000 to 289,000 after, for 5.1 to 5.6 and then 6.1 to 6.9 µs of CPU each.
  `BenchmarkMQTTBacklog`: 107,000 to 128,000 and then 108,000 to 126,000. The bridge's peak memory rose by 25 to 70 MiB.
- A bridge that is killed while a server is dead repeats all that came since, and not one round. The same holds for a resumed import.
- A bridge may hold 64 MiB of copies and 32 MiB in its bulk writers, besides what it held.
- Both stop once a dead server's rows fill half of their bulk writers: 16 MiB, or about 80,000 readings (reasoned).

## Wrong guesses

- That a bridge which uses `BulkWriter` would go past a dead server by that alone. The import used one already, and stopped at each flush.

## Checks

`sim.TestABridgeKeepsEachRowInOrderAndCommitsOnlyWhatIsWritten` is the model: corrections, bad messages, rebalances, moves and faults. It passed 112 seeds, and fails if rounds are settled without waiting for their rows.
The two tests of a server that cannot be reached fail without the copies, and with the import's old flush. `test/ingest` passed with Kafka and mosquitto.
