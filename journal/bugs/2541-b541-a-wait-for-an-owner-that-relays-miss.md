# B541: a wide write waits 10 s for an owner that only the relays miss

## How it showed

It is what the fix of [B504](2504-b504-one-slow-owner-paused-a-wide-write.md) left.

## Cause

A client cannot tell such an owner from a machine that thousands of connections would keep slow, unless it connects.

## Fix

Relays say how many writers they have ([1341](../1341-shares-are-sent-again.md)). A client that has few beside it turns to such an owner within a second of two relays' missing it, and one of 2,000 after 3 to 6 s.

## Test

`sim.TestBugAWideWriteWaitsForAnOwnerThatOnlyTheRelaysMiss`, and `sim.TestACrowdsWritersDoNotTurnToOwnersThatAreBrieflySilent` for the crowd.

## Cost

A few writers now connect to an owner that is silent for over a second, where they used to wait.
