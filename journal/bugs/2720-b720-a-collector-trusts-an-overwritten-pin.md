# B720: a collector trusted a pin that had another point's bytes

## How it showed

[B589](2589-b589-a-point-with-anothers-bytes.md) had left it untried. In a simulation a new site pinned a point of a live one, and the pin was overwritten with later points.
The old site's collector kept those points' objects, and deleted files that the new site had yet to fetch. To put the pin's bytes back did not help.

## Cause

Only the cluster that made a pin knew its original. The collector knows nothing but the pin's name, which did not tell.

## Fix

A new pin's name has its point's `Ended`, and every reader of a pin or a claim compares the two. A pin that differs counts as damaged, and that stops the sweep.

## Test

`sim.TestBugACollectorTrustsAPinWithALaterPointsBytes`.

## Cost

Twenty bytes in a name. A pin from before cluster version 7 cannot be checked by a collector, nor can a pin of such a pin.
