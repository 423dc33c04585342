# B426: A new MQTT message that equals a written one is passed over

## How it showed

The fixes of B225 and B325 recorded it as left.

## Cause

MQTT gives a message no identity or time, only a topic, a value, and a packet ID that is the session's own and is used again.

## Fix

There is now [one session for a topic](../1120-one-mqtt-session-for-a-topic.md), so no bridge skips what another has written. A message on the trail becomes a dead letter unless the table has it, which ends the other way to pass over one.

What was written while it was open:

> None is possible. A bridge writes a message, a user deletes the row, and the standby then gets those bytes. In one history it is the standby's late copy, and must not be written.
> In another the first was from before the standby's session, the device has sent it again, and it must be. Both bridges get the same packets in both.
> The other bridge gets the new message too, and writes it when it returns.
> A letter could be left for each note from a backlog that may be older than the standby. That has not been tried: MQTT marks no end of a backlog, so under steady load every note would be one.
>
> A letter for every skipped message that the table lacks was tried, by comparing in `keepDoubtful`. The test below then passed, and `TestBugAStandbyWritesNoDraftWhoseCorrectionIsLateOrLost` failed: a reading that a user had deleted ahead of the standby stayed as a letter.
> That needs no fault and no equal message, and a table of letters may have no age limit. It would also take a read for each skipped message, and leave a letter of each if the token may only write, or of each superseded one if the family keeps one version.
> So it was taken out: it makes a common leak of a rare skip, which the other bridge mends. To compare only a session's first messages would pass the test and leave the bug.

## Test

`ingest.TestBugASecondSessionForATopicIsRefused` and `TestBugAMessageOnTheTrailThatTheTableLacksIsKept`.

## Cost

A redelivery can leave needless letters, above all if the token may not read.
