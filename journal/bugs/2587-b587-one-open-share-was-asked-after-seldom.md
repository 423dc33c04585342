# B587: one open share was asked after less and less often

## How it showed

Repeats of B504's test failed in 17 of 407 runs: a write with one slow owner took up to 14.7 s, where 13 are allowed.

## Cause

The pause between a client's questions to a relay grew with the wait, even for one share. Until its outcome is known, a share cannot go to its owner.
Two changes to the pause between a write's attempts were tried first, and changed nothing.

## Fix

The pause grows by at most a second for each open share beyond the first.

## Test

`sim.TestInALargeClusterAnOwnerThatIsTooSlowForRelaysCostsSeconds`, unchanged. It then failed in 0 of 630 runs.

## Cost

A writer with one open share asks its relay about twice a second.
