# B224: Two bridges fought for one session

## How it showed

An independent test of the bridges ran two MQTT bridges with the same flags. They took the session from each other twice a second, and lost up to 914 of 8,000 corrections.

## Cause

A bridge gave way only if the broker said why it had closed the connection, and mosquitto 2.0 does not.

## Fix

A bridge looks at the session's holder before it connects again, and exits if that has changed. [The fence](2221-b221-a-woken-bridge.md) stops its writes.
Bridges of different brokers may have one name and even one address, such as localhost. So one whose connection still answers goes on.

The first version did not count its routine pings, and so took an old answer for a new one. A bridge that had run for 10 s then passed the fence. Minutes of random faults, with corrections in the stream, showed it where the short cases had not.

## Test

`ingest.TestBugOfTwoBridgesWithOneSessionTheEarlierExits`, and `ingest.TestBridgesOfTwoBrokersWithTheSameFlagsBothRun` for the other case. `mqtt.TestAnAnswerToAnEarlierPingProvesNothing` has that mistake.

## Cost

A bridge whose broker does not answer, or that is too full to read the answer, also exits when its namesake at another broker connects.
