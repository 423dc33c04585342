# B125: a distant writer of a busy row holds up its other writers

## How it showed

The simulation found it. [625](625-b125-distant-writers-keep-each-other-out.md) has the fixes so far.

## Cause

A refused write keeps a place for a round trip, and later writes of its row wait for that.

## Fix

None. Three things cannot all hold: a killed sender's write never lands over one made after its death; a distant writer gets through; and a near writer never waits for it.

Let a near writer overwrite a cell and read it back, many times in each of the distant one's round trips. Whatever message the distant write is applied upon, some near write was acknowledged since the sender last proved to be alive, and the server cannot tell whether the sender died before that one.
So it must refuse every time, or have held the near writes back for that round trip. It does the latter.

Acknowledging the distant write as if it had come just before the near one works only if that has overwritten all of it, at the same timestamps. With the server's time it would be a version that readers have already seen to be absent.
Comparing columns and not rows would spare writers of different columns, but the history would hash every cell of every write. Neither was built.

## Test

`bigtable.TestBugDistantCallersOfAGatewayHoldUpANearWriterOfTheirRow` is the expected failure.

## Cost

None.
