# B429: one token could hold all the room for large HTTP bodies

## How it showed

The fix of B271 left it.

## Cause

All tokens waited in one queue, and a body keeps its room while it comes and while its write waits out the token's limit.

## Fix

The room is shared out as the places were, and now a token without a limit cannot have all of either.

The same line of the known issues said that without TLS all callers share the room for cancellations (B262). That is no fault of its own: without TLS callers have no identity, and any of them may drop every table.

## Test

`httpapi.TestBugOneTokenHoldsAllTheRoomForBodies`.

## Cost

One token has at most 168 reads and 224 writes under way at a server. One with a limit sends one body of over 2 MiB at a time.
