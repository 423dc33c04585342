# B722: each lost connection to an MQTT broker left needless dead letters

## How it showed

A bridge with the usual token, which may only write, took 4,000 messages a second. The link was reset during a pause of the server, four times, and that left 16,253 letters, all of messages that the table had.
They set off the alert, and kept copies of readings that an erasure of the table would miss. Version 6 left none.

## Cause

The bridge finishes the messages that it holds when a connection ends, but cannot acknowledge them. They come again, are found on the trail, and the token may not compare them with the table.

## Fix

A broker may not use a packet ID again before its acknowledgement. So a duplicate of a packet that the bridge holds and never began to acknowledge is the same message. It is only acknowledged, after the first copy's round.
That holds only until the connection brings any other message. The first draft of this fix went on after one whose acknowledgement was lost, which could then have been written over its correction.

To pass over every duplicate that is on the trail would be shorter. But a broker that takes the lowest free ID sends the same bytes when a value returns and its first sending is lost.

## Test

`ingest.TestBugMessagesThatTheBridgeStillHoldsComeAgainAndLeaveNoLetters` and `mqtt.TestOnlyADuplicateOfAnUnacknowledgedPacketIsLeftOut`. The same load, with those faults and more, left 108 letters in 15 faults.

## Cost

Two hashes and 32 bytes for each message in hand. An acknowledgement that is lost on its way still leaves a letter if the token may not read: an orderly restart of mosquitto left about 40.
