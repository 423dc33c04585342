# B611: a first subscription that falls behind puts back a deleted reading

## How it showed

The fix of B610 left it. A bridge is slow or paused in its first subscription, and keeps its connection. Meanwhile a standby starts, its letters are replayed with `--overwrite`, and a reading is deleted. The first bridge then writes it again.

## Cause

A bridge takes the history of subscriptions when it connects, and a replay leaves no note.

## Fix

A bridge declines retained messages, and there is [one session for a topic](../1120-one-mqtt-session-for-a-topic.md). One that an earlier version has left in a queue is only compared.

What was written while it was open:

> None: it is open. To take the history anew in each round would close it, but two bridges that start together would then both make letters of a fleet's retained readings, and neither would write them.
> A replay would have to leave notes for the bridges, which is a new mechanism. That was not tried.

## Test

`ingest.TestBugNoSubscriptionBringsRetainedMessages`.

## Cost

Users import retained readings themselves, once.
