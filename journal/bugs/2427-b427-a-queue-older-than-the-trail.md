# B427: A queue that is older than the trail undoes corrections

## How it showed

The fix of B325 recorded it as left.

## Cause

The trail has 40 minutes of work, and knows a message only by its packet ID and contents.

## Fix

None yet. A longer trail only moves the limit, and is read whole at each connection: a week of 1,000 messages a second is 4.8 GB.
At a broker that uses packet IDs again at once, none is possible: an old queue's draft and a draft that is sent anew are the same packet.
A gap in the packet IDs would show an old queue of any age. But nothing shows where that ends, so every later message would have to become a letter.

A new standby writes its very first messages though a peer has corrected them, in case they are new. `ingest.TestANewStandbyWritesAValueThatReturns` has that other history.
To delete the guess lost messages, and was undone: see [B576](2576-b576-a-new-standby-skipped-new-messages.md).

## Test

`ingest.TestBugAQueueThatIsOlderThanTheTrailUndoesCorrections` and `TestBugANewStandbyUndoesADeleteIfItsPeerHasReconnected`, which are expected to fail.

## Cost

None.
