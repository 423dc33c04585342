# B426: A new MQTT message that equals a written one is passed over

## How it showed

The fixes of B225 and B325 recorded it as left.

## Cause

MQTT gives a message no identity or time, only a topic, a value, and a packet ID that is the session's own and is used again.

## Fix

None is possible. A bridge writes a message, a user deletes the row, and the standby then gets those bytes. In one history it is the standby's late copy, and must not be written.
In another the first was from before the standby's session, the device has sent it again, and it must be. Both bridges get the same packets in both.
The other bridge gets the new message too, and writes it when it returns.
A letter could be left for each note from a backlog that may be older than the standby. That has not been tried: MQTT marks no end of a backlog, so under steady load every note would be one.
A letter for every skipped message that the table lacks would close the gap. But a token that may only write cannot tell, and each reading that is deleted ahead of a standby would live on as a letter.

## Test

`ingest.TestBugAStandbyPassesOverANewMessageThatEqualsANotedOne`, which is expected to fail. It does require that the other bridge writes the message.

## Cost

None.
