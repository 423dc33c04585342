# B380: a pin from 0.1.0 passed for unneeded

## How it showed

The fix of [B206](2206-b206-release-forgot-a-left-copy.md) left it. In a simulation, a cluster with such a pin had left a copy that named it. `release` succeeded.

## Cause

0.1.0 wrote no claims, and forgot a folder when it left it. Having no claim was taken for having no need.

## Fix

A new pin's name shows that its cluster writes claims. Any other is deleted only with `--force`, unless the cluster's record shows that no point ever named it. A need that is known still refuses a forced command.

To search for the left copy was rejected: it may be in any bucket.

## Test

`sim.TestBugAPinFromBeforeClaimsIsNotTakenForUnneeded`.

## Cost

A flag, and an optional field in two requests. A cluster that 0.1.0 founded may need the flag though it never left a copy.
