# B438: a confirmed upgrade from version 1 brings back an overwritten value

## How it showed

It is what [B169](669-b169-cells-return-at-the-upgrade-from-version-1.md) left, and was listed as K24. The simulation repeats it.

## Cause

Version 1, under fast clocks, deleted a file with a cell's new value, and kept an older file with its old one. `tern confirm-time` sets the watermark back, and the old value is live again.

## Fix

None is possible without a loss. In one history "old" is written, and in another "new" then replaces it and its file is deleted as expired. Version 1 leaves the same files in both, and no record of which keys the deleted one had.
In the first, "old" is an acknowledged cell within its age limit, and must be kept. So whatever keeps it returns it in the second. The upgrade waits, and says so, before a person chooses.

A second reader tried gaps in the files' numbers as evidence. A gap shows that a file went, but a third history, whose deleted file had other keys, leaves the same gap, and there "old" must be kept.

## Test

`sim.TestBugAConfirmedUpgradeBringsBackAnOverwrittenValue`, which is expected to fail.

## Cost

Only an upgrade from cluster version 1 whose watermark is over five minutes ahead of the clocks is affected.

## Verdict

It is a stated limit. See [the attempts to refute that](../1142-four-arguments-that-nothing-can-be-done.md).
