# B1285: a collector trusted a pin from before cluster version 7

## How it showed

It was the rest of [B720](2720-b720-a-collector-trusts-an-overwritten-pin.md). B720's test, with a pin that is named as 0.1.0 did, lost files that the restored table had yet to fetch.

## Cause

Such a name does not say which point the pin should have, so nothing shows that it has another.

## Fix

A pin's point was complete before the pin was written, and an overwrite can only make the pin later. So while there is an undated pin, the collector keeps every object that the store's listing dates before it, or within a minute after.

To stop the sweep until such pins are renewed would have let the copy grow without end, and needs the pin's cluster, which may be gone.

## Test

`sim.TestBugACollectorTrustsAnEarlierPinWithALaterPointsBytes`, which also requires that later garbage goes.

## Cost

Only in a copy with such a pin: a second listing in each sweep, and the garbage from the time of the pin stays until that is released. If the bucket is copied so that its objects get new times, that is the garbage of that day.
An object that is uploaded again after the overwrite is not kept by this.
