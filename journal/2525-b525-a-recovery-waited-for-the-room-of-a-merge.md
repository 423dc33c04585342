# B525: a recovery waited for the room of a merge

## How it showed

A reading of B442's fix noted it, and the simulation shows it. A tablet of 24 slices with large cells was still not served after a minute, while its heir slowly compacted another table with a cell of 48 MiB.

## Cause

Such a tablet is merged before it serves, and that merge waited for the memory which the other held.

## Fix

It does not wait. The tablet serves as it is, and is merged in the background.

## Test

`sim.TestBugARecoveryWaitsForAMergesRoom`.

## Cost

Its reads touch more slices until then.
