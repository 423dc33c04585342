# B461: an upgrade to wrong folders was confirmed

## How it showed

An independent test of B394's fix gave the rollout from 0.1.0 a wrong `--dir`, with `--replaceable-disks`. All three wrong folders were confirmed, and took a write. Back on the right ones, nothing was served.

## Cause

0.1.0 recorded no folder's place, and an unknown place matched any. [B213](2213-b213-wrong-folders-were-confirmed.md) chose that, for clusters that are upgraded by replacing their machines.

## Fix

An unknown place is another place. The two rollouts look the same, and only the wait can be undone.

## Test

`store.TestBugAnyFolderReplacesOneWhosePlaceIsUnknown`. It replaces a test that required the opposite for an unknown place, and keeps its other cases.

## Cost

An upgrade from 0.1.0 that replaces machines needs `tern forget-disk` for each. Without it, writes can stop at the second of a volume.
