# A bridge acknowledges last

## Problem

`kcat | jq | tern import -` lost 100 of 300 messages across a restart, because the offsets moved on before the rows were written.

## Options

**Writing.** A `BulkWriter` keeps a row's writes in order, but tells only that all is flushed, and its first failure is for good. Concurrent batches would let a correction be overtaken by what it corrects.
So there are eight lanes by the key's hash, each with one `Table.Write` in flight, and batches are acknowledged in order.

**Bad messages.** A local file goes with its container. A topic needs rights to publish, and differs by broker. A table has three copies, is shared by all bridges, and is read and mended with the usual commands.

**The name at the broker.** With `tern-TABLE`, a staging and a production cluster would join one group, and each get half. So the default has a hash of the cluster's ID.
It has nothing of the mapping, nor the table's ID: mending either would strand an MQTT session's queue.

**The MQTT client.** Only version 5 lets a client widen mosquitto's window of 20 messages. By its source, Paho's client searches all unacknowledged messages for each new one, reads without a buffer,
and writes each acknowledgement by itself. It was not measured. The bridge uses Paho's packets on a connection of its own.
On one core, a window of 1,024 gave 46,000 a second and one of 8,192 gave 48,000. A pause of 2 ms after the socket is empty cut the CPU from 18.6 to 16.4 µs, and left the rate as it was. Those are single runs.

**Several MQTT bridges.** The first version used shared subscriptions. The fault test lost 880 of 14,840 confirmed messages with them: mosquitto 2.0.11 saves a session and its queue, but not its `$share/` subscriptions,
and so confirms and drops what is published between its restart and the bridges' return. `mosquitto_sub` loses the same. Now each bridge has an ordinary subscription, and `--share K/N` writes a share of the keys.
The broker then sends everything N times. That test's faults, load and checks are unchanged, but that the second bridge is started once before the load, to make its session.

## Choice

As above. `test/ingest`, on 32 EPYC cores: 12 for the cluster, 4 for the bridge, 6 for the broker. Messages have ten fields, and every row is checked. Three runs each.

| | measured | goal |
| --- | --- | --- |
| Kafka, a backlog of 3 million in 12 partitions, from the bridge's start | 656,000, 649,000, 656,000 a second; 5.1 µs each; 417 to 521 MiB | 500,000 |
| MQTT, 150,000 while they are published | 38,700, 38,300, 35,900 | what mosquitto can deliver |
| the same to `mosquitto_sub` | 37,300, 36,400, 33,700 | |
| the same to the bridge's source alone, acknowledging at once | 44,900, 42,600, 44,700 | |
| MQTT, a backlog of 150,000 | 285,000, 285,000, 249,000 | |
| from publishing to readable, p99 over 7 s: Kafka at 50,000 a second | 19, 20, 20 ms | 100 ms |
| the same for MQTT at 10,000 a second | 14, 14, 14 ms | 100 ms |

Four cores at 5.1 µs allow 780,000 a second. In a flood, mosquitto's one thread is full, mostly of system calls. On 12 cores of a machine whose disk others used, the two p99s were once 140 and 76 ms.

A build that acknowledged on receipt failed all three fault tests. It lost 532 of 14,680, 5,462 of 18,880, and 76,484 of 209,960 messages.

## Wrong guesses

- That a persistent session keeps all its subscriptions.
- That a fetch's high-water mark gives Kafka's lag. A bridge that waits for the cluster fetches nothing, so it asks the brokers every 5 s.
