# B536: a server that is merely slow keeps its tablets

## How it showed

K58, from the runs of [942](../942-record-of-a-thousand-nodes-with-relays.md). In a simulation, a server whose packets are 0.6 s late still has its tablets after a minute, and a write takes 1.2 s.

## Cause

A server loses its tablets only if it stands still for half of the time, or most probes of 2 s fail.

## Fix

A shorter probe would fence servers that are slow because they are busy, and their tablets would then slow the next. So the judge of [1350](../1350-one-judge-of-failures.md) goes by a server's quickest answer.
One that has given none within 200 ms for 30 s, while the others have and its own process is prompt, is drained without a fence.
The other half of K58, wide writes that end long after their tablets are back, is [B504](2504-b504-one-slow-owner-paused-a-wide-write.md).

## Test

`sim.TestASlowServerGivesUpItsTabletsAndIsNotFenced` and `judge.TestOnlyAFewSlowServersAreRelieved`.

## Cost

A server that is 200 ms from the leader, and only from that, is drained too. One that lacks cores keeps its tablets unless it stands still for half of the time.
