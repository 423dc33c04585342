# B1111: an MQTT backlog that another topic overtook became dead letters

## How it showed

An independent check of the code against its dependencies had a mock broker send one live message amid a backlog. 99 of 100 readings were set aside as written before.

## Cause

A stamp was spent as soon as a later one followed it. MQTT orders only the messages of one topic and publisher.

## Fix

A stamp that comes again on the connection that spent it is revived, in the table too, and its overtaker spends no more. One that was spent before the connection stays so.
If the connection ends between the live message and the backlog's next, the packets are those of a broker that has gone back.

## Test

`mqtt.TestBugAStampThatIsOvertakenIsRevived` and `bridge.TestBugAStampThatComesAgainOnItsConnectionShowsNoOldQueue`.

## Cost

At such a broker an old queue is shown by its stamp up to 5 minutes later.

## The connection that ends just then

That fix still set the backlog aside if its first message had left the trail, which takes a backlog of over 40 minutes. The trail can tell such a backlog from an old queue by its contents, so it is now kept for longer:
each row names the row in which its messages' stamps began, and the trail goes back to the earliest that its last 40 rows name.
The names are in the table and not in memory, since the next connection may begin with live messages, and a namesake at another broker trims the same trail.

To spend a stamp only after a quiet spell was the other idea. It would show old queues later, and those undo corrections, which is worse than a needless letter.

`bridge.TestBugALongBacklogThatIsOvertakenAsItsConnectionEndsIsWritten` shows it. The trail has about five more rows, and 8 bytes for each message of a long backlog.
A backlog still becomes letters in this way if the trail lost its first message earlier: the table of sessions was full, or a namesake worked for 40 minutes while this bridge was away. Nothing then tells it from an old queue, and a replay takes it.
