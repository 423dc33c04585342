# B427: A queue that is older than the trail undoes corrections

## How it showed

The fix of B325 recorded it as left.

## Cause

The trail has 40 minutes of work, and knows a message only by its packet ID and contents.

## Fix

A standby now waits for the [one session](../1120-one-mqtt-session-for-a-topic.md), and has no first messages of its own. [Stamps](../1121-stamps-show-a-broker-that-has-gone-back.md) show an old queue of any age, whatever its packet IDs. What they cannot show is a stated limit.

What was written while it was open:

> None yet. A longer trail only moves the limit, and is read whole at each connection: a week of 1,000 messages a second is 4.8 GB.
> At a broker that uses packet IDs again at once, none is possible: an old queue's draft and a draft that is sent anew are the same packet.
> A gap in the packet IDs would show an old queue of any age. But nothing shows where that ends, so every later message would have to become a letter.
>
> A new standby writes its very first messages though a peer has corrected them, in case they are new. `ingest.TestANewStandbyWritesAValueThatReturns` has that other history.
> To delete the guess lost messages, and was undone: see [B576](2576-b576-a-new-standby-skipped-new-messages.md).

## Test

`ingest.TestBugAStandbyTakesOverAndUndoesNothing`, `TestBugAQueueThatIsOlderThanTheTrailUndoesNoCorrection` and `TestBugAnOldQueueWithOtherPacketIDsUndoesNoCorrection`. `TestAnOldQueueThatNothingShowsToBeOldIsWrittenAgain` has the limit.

## Cost

After a rollback beyond the trail, new messages are letters until the bridge has connected again.
