# B466: a wrong disk replaces one that is out of sight

## How it showed

It is what B394 left, by a reading of that fix. With `--replaceable-disks`, an empty disk in the very place of the right one is confirmed while that is detached, or out of a container's sight.

## Cause

The node sees just what it would after a real replacement.

## Fix

**Given up.** To refuse it is to refuse every replacement, as leaving the flag off does.

## Test

`store.TestBugAWrongDiskReplacesOneThatIsOutOfSight` is expected to fail.

## Cost

None.
