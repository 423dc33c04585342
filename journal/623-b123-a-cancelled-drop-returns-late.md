# B123: a drop of rows that is cancelled returns up to 10 s late

## How it showed

The promise check, with seed 81003, found calls of `DropRows` that had not returned 2 s after their contexts had ended, which breaks P21. They came during cuts, power cuts and faults of the storage nodes.
In the simulation, a drop that was cancelled while its leader was frozen returned 5 s late. One with a deadline returned in time.

## Cause

It is the price of [B111](611-b111-a-drop-that-was-given-up-takes-a-later-write.md)'s fix. A drop of unknown outcome returns only once it has been called off or its orders have run out.
With no deadline they run for 10 s, and calling off needs the leader and the tablets' servers.

## Fix

None yet. B111 lost writes, so its fix stays. Orders that last about a second, and that the sender renews, would shorten the wait to that of a cancelled write.

## Test

`sim.TestBugADropOfRowsOutlastsItsContext` is an expected failure.

## Cost

None yet.
