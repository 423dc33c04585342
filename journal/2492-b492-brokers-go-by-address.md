# B492: Brokers are told apart by address alone

## How it showed

The fixes of B478 and B479 left it.

## Cause

MQTT gives a broker no identity. A name's new session at a new address is taken for one at a further broker, whose retained messages must be written.
By reading, two brokers at one address also share a name's epoch. A new session at one then voids a standby's notes at the other.

## Fix

None yet. The bridge gets the same packets from a further broker as from the old one by a new address. To compare only would make letters of every further broker's retained messages.

## Test

`ingest.TestBugANewSessionAtANewAddressPutsBackRetainedReadings`, which is expected to fail.

## Cost

None.
