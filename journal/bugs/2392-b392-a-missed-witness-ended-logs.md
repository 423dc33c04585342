# B392: a witness that the servers missed ended their logs

## How it showed

An independent test of B331's fix. A zone died while the servers could not reach a running storage node of another. Requests stalled for about 18 s, and for 21 to 23 s in the simulation.

## Cause

The roll could only ask that node directly. After 15 s the server ended its log.

## Fix

It also asks through both holders (`store.pass-on`). If after 5 s both say that they miss the node too, it counts as down, as it does for a seal.
Without that, [B391](2391-b391-two-nodes-knew-of-a-segment.md) would have let no server begin a log.

## Test

`sim.TestBugAWitnessThatTheServersMissEndsTheirLogs`. `sim.TestBugARollGivesUpOnWitnessesThatRun` now also loses the calls through the holders, and checks the same.

## Cost

One more call in the protocol. Holders of 0.1.0 lack it, so beside those the stall recurs until the cut ends. With a node that nobody reaches, each such roll takes about 6 s.
