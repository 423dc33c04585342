# B411: A standby wrote drafts whose corrections were late or lost

## How it showed

An independent test of clients and connectors killed mosquitto between two saves, and a returning standby undid 100 of 100 corrections. With messages of 200 fields it undid deletes and puts with no fault at all.

## Cause

If a message's later notes were not borne out within 250 ms, or by a backlog of 4,096, the standby took it for new. And one that was away for over 7 days had no notes.

## Fix

The wait and the count are gone. Such a message is passed over, and kept as a dead letter until the later ones come. A standby whose notes have expired refuses its queue.
The guess remains only where it was needed: for a session's very first messages, if a peer has connected since it began.

## Test

`ingest.TestBugAStandbyWritesNoDraftWhoseCorrectionIsLateOrLost` and `ingest.TestBugAStandbyWhoseNotesHaveExpiredDoesNotWriteItsQueue`.

## Cost

A letter comes and goes for each draft whose correction falls in a later round. A standby that was away for 7 days needs a person.
