# B468: a server with a slow link stopped expiry

## How it showed

An independent test of expiry gave one server a round trip of 1.2 s. No cell that was written from then on expired, on any server: 75 s overdue after 80 s.

## Cause

Polls and readings of the clocks time out after 1 s, so the server never vouched. It is fenced only beyond 2 s.

## Fix

A server that misses a round is read again on the side, with time for the slowest link that is not fenced. That reading only vouches, and `allowForDelay` covers its error. The case's cells are now at most 2.2 s late.
A longer timeout for the round would let any frozen node delay short age limits, and blur the votes. A fence would take tablets from a server that works.

## Test

`sim.TestBugAServerWithASlowLinkStopsExpiry`, which failed without the fix.

## Cost

One more call a round to each silent server.
