# A bridge ends between rounds, and records one that it cannot end

## Problem

A row that is written and not committed is written again by the next bridge, which undoes a delete. Ordinary events left tens of thousands of rows so: a rebalance (B1104), SIGTERM (B1105), an exit at bad
messages (B1106) or at the size limit (B1196), and a restart of Kafka (B1195). Since rounds [overlapped](1321-bridges-and-imports-go-past-a-dead-server.md), a kill also repeated all that had come since a server died (B1194).

## Options

| question | option | outcome |
| --- | --- | --- |
| How much may be uncommitted? | Overlapping rounds, up to 32,768 messages | The old bound. But a small fleet would still repeat a whole outage's messages, where it had repeated a few. |
| | Overlapping rounds, with the record below | It needs the record on the calm path, and all of the shrinking. Not tried. |
| | **One round** | `shrink.go` and the stints are gone. A dead server holds the bridge up again, as in cluster version 7. |
| A token's limit makes a round last minutes | Do not charge the offsets' write | Any writer could then write without limit, and the rows would still take minutes. |
| | Size rounds by their time | A slow disk or link would shrink them to one message, which takes as long. |
| | **Do so only after a refusal for the token** | Rounds begin at 64 messages and double. A source must be able to commit part of a batch. |
| A rebalance | Wait for all that is held | That is up to 64 MiB. |
| | **Finish the round in progress, and leave the rest** | It waits up to 45 s of the group's 60. |
| A round that cannot be finished | Wait at the size limit, and do not exit | It does nothing for a broker's outage, and the manual promises the exit. |
| | Make dead letters of the rest | Sound readings would wait for a person. |
| | A bitmap in the offset | It would go into every backup, and needs the fence, which needs Kafka. |
| | **A record beside the offset, with no fence** | It is written after a failure, and every 2 s of a stall. A calm round writes none. |

## Choice

The options in bold. To pass over a recorded message is safe only if no earlier message of its key is written afterwards. Two rules see to that.
A message is recorded only with all earlier ones of its key. And a tenure replaces the record, behind the fence, before it writes a row, after which its predecessor's conditional write fails.

MQTT's messages have no identity, so a recorded one is compared with the table, and becomes a dead letter if that lacks it. A late or stale record then costs only a letter.

### What is left

- A kill repeats the rows of the round's last 2 s, and so does a freeze that outlasts the bridge's session.
- A write of unknown outcome is sent again (B1103). No record helps, since nobody knows whether it was applied.
- If another client uses up the same token, rounds shrink to 8 messages, and the bridge gets a smaller share than it did.

### What it costs

`BenchmarkKafkaBacklog` with 600,000 readings, twice in turn on six cores of a crowded machine, with 12 partitions and with one:

| | readings a second | CPU µs each |
| --- | --- | --- |
| overlapping rounds | 212,000 to 251,000 | 9.1 to 9.5 |
| one round | 169,000 to 215,000 | 9.3 to 10.3 |

MQTT was not measured.

## Removed tests

`sim.TestABridgeKeepsGoingPastAServerThatItCannotReach` demanded the overlap. `sim.TestBugABridgeThatStopsAmidARoundHasWrittenNoLaterOneAndRepeatsNothing` demands the opposite.
`ingest.TestAnMQTTRoundThatIsCutShortIsWrittenAgain` asserted B1106 as a limit. `sim.TestARoundThatIsNeitherCommittedNorRecordedIsWrittenAgain` asserts the limit that is left, for both brokers.

## Wrong guesses

- That finishing the round before each orderly event was enough. An independent test of the bridges restarted Kafka, and 51,362 of 108,506 dropped rows came back: the offsets need the fence, and the fence needs Kafka.
- That a record which is true needs no guard. One that lands after a successor has rewritten a draft would make a third bridge pass over the correction.
- That a set would do for MQTT's record. A message can be published twice (B1199).
- That a cut between a client and a server stalls a round for as long as a test likes. After 2 s the client finds a tunnel.
- The first simulation of an absent broker hung. Questions to the broker queued on a mutex, which stops the fake clock.
