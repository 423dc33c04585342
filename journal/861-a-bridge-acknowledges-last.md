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

## Later details, as of cluster version 7

A bridge writes in **rounds**. Each takes what has been received and decoded, and gives its rows to bulk writers. Once those and all earlier rows are durable, it writes its dead letters and offsets, and is acknowledged.
Kafka's rounds overlap. Those that wait for a dead server keep only the messages that are unwritten or bad. After a failure, the unwritten rows go again in order. MQTT's rounds take turns, since each reads the trail of the last.
A correction has the key and timestamp of the message that it corrects, so only the order of writes decides between them.

**The fence.**

A broker gives a silent bridge's messages to a successor. The first may wake later, with messages in hand or a write on its way.

Each write carries a time at which its bridge was sure that it had no successor, as the *wanted* of its terms.
A server refuses it if another sender has written one of its rows since then, and the bridge must make sure again before it resends.
A successor's writes all come after the last such time. So its predecessor can write a row before it does, and never after. No lease or timeout plays a part.

| | a bridge makes sure by | if it has a successor |
| --- | --- | --- |
| Kafka | committing an offset to Kafka, which only a member of the group's present generation can. | It drops the messages of the partitions that it has lost, and goes on. |
| MQTT | reading the session's holder in the record. | It exits. A standby drops its messages, and waits. |

An MQTT bridge reads the holder, connects, and then replaces the holder if that is unchanged. So holders follow in the order in which the broker gave the session out.
Sessions at different brokers may have one name. So a bridge that finds another holder pings its broker, and goes on if its connection still answers.
If it does not, and the holder has another address, the bridge drops its connection and the messages in hand, and connects again.
A rival that writes to another table is in no record. A bridge exits for it after five resumed connections in a row that each lasted under 2 s, while an idle second connection showed that the link held.
A ping cannot serve for every round: its answer waits behind messages that a full bridge has no room for.

**Kafka's offsets.**

Each round ends by writing its offsets to `TABLE.kafka-offsets`, behind the fence. A bridge that gets a partition first writes the offset at which it begins, so its predecessor can move that no more.

A backup or a point is no single instant, but it has every write that was acknowledged before it began. So the leader reads the offsets first, and stores them in the copy's definition of the table.
A restored table begins with those. The rows of `TABLE.kafka-offsets` name a cluster and a table ID, so none counts for a restored table.

The fence cannot stop a successor from repeating what a killed bridge had not committed. It refuses a write to a row that has changed, and cannot say whether the first write had landed.

**One MQTT session for a topic.**

MQTT's messages have no offsets, so nothing can put two sessions' copies in one order. A bridge therefore refuses to run beside a session of another name that could make the same cells.
It checks that whenever it claims the session or reads the holder. For the same reason it declines retained messages.

A **standby** shares the one session. The holder signs the record every 2 s while it is connected, and a standby connects once it has seen no new sign for 6 s. The fence makes a needless takeover harmless.

**A broker that goes back.**

A killed mosquitto returns with the queue that it last saved. So a session leaves a **trail** of its messages' hashes and packet IDs, for 40 minutes of work, and looks there for the first messages of each connection.
Those that it finds, up to the first that it does not, may be old.

A bridge also subscribes with a random Subscription Identifier, or **stamp**, and changes that at each connection and every 5 minutes. The broker stores it with each message that it queues.
A stamp is spent once a message with the current one has followed it on a connection. If it comes again, the broker has gone back, and its messages are looked for by their contents alone. If the trail no longer has them, all may be old.

A message that may be old is not written, since it could undo a correction. Nor is it passed over, since it may be a new one with the same bytes. It becomes a dead letter, unless the table is seen to have it.
The exception is duplicates, at the start of a connection, of packets that the bridge still holds and has not acknowledged. Those are certainly the same messages, so they are only acknowledged.
A letter that it has from before stays as it is. If the token may not look for one, the new letter's key ends in `#again`.

**Replays.**

A dead letter may be older or newer than what the table has. So it is written with `PutIfAbsent`, which leaves each cell that exists. The row is then read, and if a value differs the letter stays.
