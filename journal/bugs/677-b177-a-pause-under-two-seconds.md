# B177: a pause of under 2 s shortens a cell's life, though the server is heard again

## How it showed

[800](../800-expiry-waits-for-what-a-silent-server-wrote.md) called it a limit. But its two executions look the same only until the server is heard again. One prompt reading of its uptime then shows the pause, long before most cells are due.
The argument stands for a server that is never heard again, and for a cell that is due before it is.

## Cause

A server counts as having had the time if it is within 2 s, however exact the reading was.

## Fix

None yet. The leader could record a silence when a machine's uptime has lost more than the readings' error. Steps are never dropped, so that needs proof that busy machines cause none. To keep every cell 2 s longer would break P35.

It was fixed later, by [905](../905-a-short-pause-is-a-step.md), which also names its tests.

## Test

`sim.TestBugAPauseWithinTheClocksToleranceShortensACellsLife` is an expected failure.

## Cost

Up to 2 s of the life of cells that a server stamps. P34 allows that.
