# B541: a wide write waits 10 s for an owner that only the relays miss

## How it showed

It is what the fix of [B504](2504-b504-one-slow-owner-paused-a-wide-write.md) left.

## Cause

A client cannot tell such an owner from a machine that thousands of connections would keep slow, unless it connects.

## Fix

None yet. `sim.TestInALargeClusterWritersDoNotTurnToOwnersThatAreBrieflySilent` forbids a direct write through 5 s of just this fault. Relays could tell clients how many writers they have, so that a few need not wait.

## Test

`sim.TestBugAWideWriteWaitsForAnOwnerThatOnlyTheRelaysMiss` is an expected failure.

## Cost

None.
