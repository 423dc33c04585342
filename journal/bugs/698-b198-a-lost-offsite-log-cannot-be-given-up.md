# B198: a lost object of off-site log cannot be given up

## How it showed

[A reader](../983-the-check-of-the-offsite-copy.md) found it in the code. If an object under `logs/` is missing or damaged, the restored tablets that need it never serve, though their sorted files are whole.
The restore names the object and the keys, and no read is wrong.

## Cause

`accept-loss` records a hole among a dead server's segments, in the registry. The segments of an imported log are in the pinned point, which nothing changes, and it has no server's name.

## Fix

None yet. It needs a stored record of the holes, and a command that takes a source. A replay must then stop at the hole, or a tablet would be as its keys never were.
The operator can put the object back, or restore an earlier point with `--before`. That loses the newer writes of all other tablets too.

## Test

`sim.TestBugALostOffsiteLogCannotBeGivenUp` is the expected failure. `sim.TestARestoreGoesOnOnceItsLostLogIsPutBack` tests the first way out.

## Cost

None.
