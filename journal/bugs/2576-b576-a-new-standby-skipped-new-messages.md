# B576: a new MQTT standby skipped new messages

## How it showed

An independent test of the bridges' fixes queued on, off, on for a stopped bridge, and added a standby. The bridge wrote its backlog and stopped. The rows were deleted, and the devices sent `on` anew.
The standby acknowledged those, and left neither row nor letter.

## Cause

An attempt at B427 deleted the rule that a new session writes its first messages. It also left no letter if the last note equalled the message, and changed the rule's test to accept letters.

## Fix

Both changes are undone. The standby gets the same packets whether the message is new or old, and a loss is worse than a repeat.

## Test

`ingest.TestBugANewStandbyKeepsAMessageThatEqualsTheEndOfABacklog`. `TestANewStandbyWritesAValueThatReturns` is back as it was, in place of `TestAValueThatReturnsToANewStandbyIsKeptUntilItsPeerWritesIt`.

## Cost

That part of B427 is open again, and `TestBugANewStandbyUndoesADeleteIfItsPeerHasReconnected` is expected to fail.
The attempt's own test, `TestBugANewStandbysFirstMessagesUndoNoCorrection`, passes with and without the rule.
