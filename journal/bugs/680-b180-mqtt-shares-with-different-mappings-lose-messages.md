# B180: MQTT shares with different mappings lose messages

## How it showed

By reading, and then against mosquitto. Share 1/2 had the key `{device}#{time}`, and share 2/2 had `{device}#{time:ms}`, as when a change is rolled out.
Of 40 messages, 18 were acknowledged and never stored, and 6 were stored twice.

## Cause

A bridge chose its share by a hash of the row key, and the two bridges made different keys of one message.

## Fix

The share is chosen by a hash of the message's topic, which no mapping affects. MQTT promises an order only within a topic, and one bridge gets all of that.

A hash of the payload would spread even a single topic, but would let two bridges write a reading and its correction in either order.
To refuse a mismatch needs a record that the bridges share, and a way to change it while messages wait.

Shares must still agree on their number and their filters. No bridge sees another's flags, so a mismatch there is like a share that was never started.

## Test

`ingest.TestMQTTSharesWithDifferentMappingsLoseNothing` and `bridge.TestOneShareWritesAllOfATopicWhateverTheMappings` failed before the fix.

## Cost

A fleet that publishes everything to one topic is written by one share. Two topics that give the same key and time may be written in either order.
