# B780: the variable of `--replaceable-disks` was passed over

## How it showed

By following the changelog's upgrade. `tern store --replaceable-disks` said only "unknown flag". With `TERN_STORE_REPLACEABLE_DISKS=true` or `TERN_REPLACEABLE_DISKS=true`
in `tern.env`, which is how the manual configures nodes, the node started and said nothing. Nobody would have confirmed a replaced disk, and a second one can stop writes. No release had this.

## Cause

Variables are looked up for each flag that exists, so those of a removed flag are never read.

## Fix

`refuseFlag` registers a hidden flag that fails whenever it is set. The error names `tern check --wait 1h && tern forget-disk NAME`.

## Test

`cli.TestARemovedFlagNamesTheStepThatReplacesIt` fails in all four ways without it. `accidents.TestTheFlagThatConfirmedFoldersIsRefused` now demands the step.

## Cost

Five lines. `--replaceable-disks=false` fails too.
