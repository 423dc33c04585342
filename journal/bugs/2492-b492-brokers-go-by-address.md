# B492: Brokers are told apart by address alone

## How it showed

The fixes of B478 and B479 left it.

## Cause

MQTT gives a broker no identity. A name's new session at a new address is taken for one at a further broker, whose retained messages must be written.
By reading, two brokers at one address also share a name's epoch. A new session at one then voids a standby's notes at the other.

## Fix

With [one session for a topic](../1120-one-mqtt-session-for-a-topic.md) and no retained messages, nothing but who exits depends on a broker's address.

What was written while it was open:

> A new address is another broker's only if the name's bridge at the old one is seen to run. Otherwise retained messages are only compared, and those that the table lacks become letters.
>
> Two brokers at one address stay open. A new epoch could inherit the notes of the one that it replaces, as a session that is resumed at a new address does. But far more often the broker has lost the session.
> Its old notes would then make it pass over new messages (B426), which is worse than to write one again.

## Test

`ingest.TestBugTwoBrokersAtOneAddressLetNoTwoSessionsWriteATopic` and `TestBugNoSubscriptionBringsRetainedMessages`.

## Cost

Several brokers with the same topics must use one session name.
