# B1198: an MQTT bridge that took a session from a running one repeated its round

## How it showed

An independent test of the clients found it by reading. The broker gives a session to a second bridge at once, with the messages that the first is writing.

## Cause

The successor read the trail before its predecessor could add the round to it.

## Fix

If the first message is a duplicate, and another bridge had the session, the successor waits until 3 s after its claim. By then a predecessor that runs has finished its round, or [recorded](../1721-a-bridge-ends-between-rounds.md) it.
To wait for the predecessor's word would hang on one that was killed. So one that is frozen, or cut off from the cluster, still has its round repeated.

## Test

`sim.TestBugAnMQTTBridgeThatTakesASessionAmidARoundRepeatsNothing`.

## Cost

A bridge that is restarted amid a backlog begins 3 s later.
