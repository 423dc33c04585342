# B325: A killed broker's old queue undid corrections

## How it showed

An independent test of the connectors killed mosquitto after it had saved a queue of 200 readings, and the bridge had written those and their corrections. It returned with that queue, and all 200 were undone.

## Cause

A bridge could not tell a message that it had acknowledged from a new one.

## Fix

A session leaves [a trail](../../docs/design/bridges.md#a-broker-that-goes-back), and looks there for the start of each connection. Passing over all that it finds would be simpler, but a broker may number each connection's messages from 1, and a device may mean to send an old value again. So those that the broker does not mark as repeats are set aside.

The trail goes by an epoch, which ends when the broker loses the session. A standby's notes now do too: by name, they could make a new session pass over a message that was sent again.

An independent test of the fix found that a namesake's new session at another broker ended the epoch, so there is now one for each address. Bad messages of an old queue renewed their letters, and so won in a replay. They are now passed over. And a replay of an old queue's letters put deleted readings back, so it now needs `--overwrite`.

## Test

`ingest.TestBugAKilledBrokersOldQueueUndoesNothing` and `ingest.TestASessionThatBeginsAnewPassesOverNothing`.

## Cost

One more write in each round, and 8 bytes a message for 40 minutes, which are read at each connection. A queue that was saved longer ago is written as before, as is that of a broker which does not count its packet IDs up.
A message would be passed over wrongly if it were the first to be resent on a connection, and equalled a recent one in topic, value and packet ID, with another value for its cells in between.
