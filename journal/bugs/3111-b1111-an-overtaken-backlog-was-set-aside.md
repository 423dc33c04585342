# B1111: an MQTT backlog that another topic overtook became dead letters

## How it showed

An independent check of the code against its dependencies had a mock broker send one live message amid a backlog. 99 of 100 readings were set aside as written before.

## Cause

A stamp was spent as soon as a later one followed it. MQTT orders only the messages of one topic and publisher.

## Fix

A stamp that comes again on the connection that spent it is revived, in the table too, and its overtaker spends no more. One that was spent before the connection stays so.
If the connection ends between the live message and the backlog's next, the packets are those of a broker that has gone back. The backlog is then still set aside, if it is older than the trail.

## Test

`mqtt.TestBugAStampThatIsOvertakenIsRevived` and `bridge.TestBugAStampThatComesAgainOnItsConnectionShowsNoOldQueue`.

## Cost

At such a broker an old queue is shown by its stamp up to 5 minutes later.
