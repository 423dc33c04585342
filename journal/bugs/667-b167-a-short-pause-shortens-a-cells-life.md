# B167: a short pause of a server shortens the life of the cells that it stamps on waking

## How it showed

The manual listed it as a limit, and [793](../793-the-check-of-time.md) refuted the argument. A server's machine is paused for 20 s with its uptime, as some hypervisors do, and wakes before it is fenced.
A cell that it stamps before it hears the time is 20 s too old. With a limit of 15 s the cell is gone as soon as a master leads. With a limit of a minute it is gone after 40 s, if the server dies before a leader has heard from it.

## Cause

Expiry waits for a silent server only beyond `clock.MaxSilence`, so that a failover or a server's death delays nothing. To the leader, a server that was paused for less looks like one that was merely out of touch.
But the storage nodes that took the cell had uptimes that showed the pause, so a system could tell.

## Fix

None yet. A storage node could send its uptime with each answer to an append, and the server could refuse to acknowledge a record whose timestamp that shows to be stale.
Waiting for every silence would also keep the cell, but would return expired cells after each failover.
[703](../703-storage-nodes-uptimes-do-not-end-b167.md) tried the uptimes, and found cases that they leave.

It was fixed later: see [800](../800-expiry-waits-for-what-a-silent-server-wrote.md), which also names its test.

## Test

`sim.TestBugAShortPauseOfAServerShortensItsCellsLives`, an expected failure.

## Cost

A cell loses at most 30 s. Cells with a client's timestamp lose nothing.
