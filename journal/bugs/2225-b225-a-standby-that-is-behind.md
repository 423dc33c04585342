# B225: A standby undid deletes and corrections

## How it showed

An independent test of the known suspects restarted a standby. It put back a reading that had been deleted meanwhile, and one that had been corrected.

## Cause

Each bridge wrote every message, and knew nothing of the other's progress.

## Fix

Peers take turns, and note for each other the hashes of what they have written. That design was [later deleted](../1120-one-mqtt-session-for-a-topic.md).

Two cheaper ways could lose messages. With one shared session, retiring the first bridge by the manual would remove the standby's queue. With a mark of how far the other has come, a standby must acknowledge messages before it knows that the mark will come, which is B191 again.

At first a turn went to whoever asked while it was free. A busy bridge then kept its peer out for minutes, so they now stand in line.

An independent test of the fix found two faults. A new standby had notes of the first bridge's older backlog, and passed over a value that a device sent again. It now writes a message whose later notes are not borne out (`ingest.TestANewStandbyWritesAValueThatReturns`).
And a standby that was killed had used its notes up before it left its trail, so it wrote the redelivered messages. The trail now comes first.

## Test

`ingest.TestBugAStandbyThatIsBehindUndoesNothing` and `bridge.TestPeersEndOnTheLastMessageAndRepeatOnlyWhatIsDeliveredAgain`.

## Cost

With a standby, each message costs two reads and three small writes more, and one row less. On four cores that they shared with the cluster, a pair drained its backlogs at 32,000 messages a second, against 97,000 before. A bridge with no peer pays nothing. Notes last 7 days, and a standby that is further behind writes all again.
A note that a session never meets, as after a redelivery, makes it pass over one later message with the very same row, if that is the last note or the session has a backlog. A draft whose correction takes over 250 ms to follow, or was lost by a killed broker, is written again.
