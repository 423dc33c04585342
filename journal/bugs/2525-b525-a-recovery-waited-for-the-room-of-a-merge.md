# B525: a recovery waited for the room of a merge

## How it showed

A reading of B442's fix noted it, and the simulation shows it. A tablet of 24 slices with large cells was still not served after a minute, while its heir slowly compacted another table with a cell of 48 MiB.

## Cause

Such a tablet is merged before it serves, and that merge waited for the memory which the other held.

## Fix

The fix of B458 ends it: a merge holds room only while it writes one cell. A first fix, by which the recovery's merge gave up instead of waiting, was then dropped.

## Test

`sim.TestBugARecoveryWaitsForAMergesRoom`.

## Cost

None.
