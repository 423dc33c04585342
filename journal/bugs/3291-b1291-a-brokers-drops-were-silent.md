# B1291: a bridge said nothing of the messages that its broker had dropped

## How it showed

A review of the open bugs. A default mosquitto keeps 1,000 messages for a bridge that is away, acknowledges the others to their publishers, and drops them. The manual said so, but a running bridge showed nothing.

## Cause

MQTT has no way to tell a subscriber of a drop. `$SYS` has only a count for all clients together, and needs the right to read it.

## Fix

mosquitto numbers a message before it finds the queue full. So its packet IDs, which otherwise count up by one, have a gap. The bridge logs an error at a gap after 16 in a row. The loss itself is the broker's, and stays.

It misses a gap that falls between two connections, or that ends just below the last ID while that is at most 8,192: a broker that takes the lowest free ID looks so.
After a gap of over half the numbers it sees no more on that connection. Other brokers may leave gaps for other reasons, so the error says "probably", and no alert rests on it.

## Test

`ingest.TestBugABridgeSaysThatItsBrokerHasDroppedMessages`, with the real mosquitto, and `mqtt.TestOnlyAGapInPacketIDsThatCountUpShowsADrop`.

## Cost

A comparison for each message.
