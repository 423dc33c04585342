# B221: A frozen bridge woke, and undid its successor's corrections

## How it showed

An independent test of the bridges froze a bridge that held 200 readings. A second wrote those and their corrections. The first woke, and all 200 were undone, with Kafka and with MQTT.

## Cause

Nothing tied a bridge's writes to its holding the partition or session.

## Fix

Servers already refuse a gateway's write if another sender has written one of its rows since its caller was last known to wait. A bridge now writes in that way, and its question is whether it has a successor: see [the design](../../docs/design/bridges.md). The servers' write path is unchanged.

Three ideas were dropped. An epoch in every write would have needed a new protocol, and every server to hear of each claim. A lease would have rested on clocks. An MQTT ping alone can wait behind messages that a full bridge cannot take, so MQTT has a record in the cluster.
That is a table and not a key in etcd, since [standbys](2225-b225-a-standby-that-is-behind.md) need one that grows with their backlog. A token that may write to a table gets it with no further grant.

The free-running lanes and the stage that settled their batches became rounds, since a round can be begun again as a whole.

An independent test of the fix lifted a table's size limit, and the table of sessions kept it. The master now changes both.

## Test

`ingest.TestBugAWokenBridgeUndoesNoCorrection`, and `ingest.TestBugAServerRefusesTheWriteOfABridgeThatHasJustBeenReplaced` for the moment that no check in a bridge covers. `test/promises` now also has a bridge with no standby to hide its losses (K81).

## Cost

A busy bridge makes about ten more commits, or reads of its record, in a second. A Kafka bridge writes nothing while its group's coordinator is down. An MQTT bridge whose token may only write needs an upgraded cluster.
With broker, cluster and bridge on four shared cores, two runs each, a backlog from Kafka went at 319,000 to 346,000 messages a second, against 292,000 to 319,000 before. From mosquitto it was 110,000 to 142,000, against about 170,000.
