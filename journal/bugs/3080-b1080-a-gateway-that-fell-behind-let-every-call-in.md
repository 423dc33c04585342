# B1080: a gateway that fell behind let every call in

## How it showed

Under five times its capacity in small writes, a gateway answered none, and still none seconds after the surge. Once it also closed 92 connections.

## Cause

The intake timed only calls that succeeded, and lifted its limit a second after the last. Calls that failed because the answers to their pings lay unread thus let in more calls.

## Fix

Such failures keep a flow limited, and a limit is lifted by steps: see [1610](../1610-the-intake-learns-from-failures.md).

## Test

`intake.TestBugAnIntakeWhoseCallsAllFailLetsAllIn`, `bigtable.TestBugAGatewaysLineComesInAllAtOnce` and `bigtable.TestBugLatePingsCostASurgeItsThroughput`.

## Cost

Two readings of the clock for each write that is not merged, and one more hold of a lock for a large request. A caller that never answers pings can slow the writes of its own token to its own table.
