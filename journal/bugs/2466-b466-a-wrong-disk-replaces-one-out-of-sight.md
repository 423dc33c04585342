# B466: a wrong disk replaces one that is out of sight

## How it showed

It is what B394 left, by a reading of that fix. With `--replaceable-disks`, an empty disk in the very place of the right one is confirmed while that is detached, or out of a container's sight.

## Cause

The node sees just what it would after a real replacement.

## Fix

The flag is deleted, with all that served it: see [1150](../1150-no-folder-confirms-itself.md). It had also skipped the wait that fixed B330 and B460.

## Test

`accidents.TestBugWrongFoldersConfirmThemselves`, `sim.TestARolloutToWrongFoldersLosesNothing` and `accidents.TestTheFlagThatConfirmedFoldersIsRefused`.

## Cost

Whatever replaces a disk must run `tern check --wait 1h && tern forget-disk NAME`.
