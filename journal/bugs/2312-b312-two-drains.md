# B312: Two drains at once were both accepted

## How it showed

An independent test of storage drained two of four storage nodes, or both servers, at the same moment. One drain could not end.

## Cause

Nothing ordered the check and the mark.

## Fix

Drains take turns at the leader, and each waits until its mark shows.

## Test

`sim.TestBugDrainsAtOnceLeaveNoServerOrUndoACancellation`.

## Cost

None.
