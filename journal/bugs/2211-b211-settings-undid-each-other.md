# B211: Two commands at once undid each other

## How it showed

An independent test of the known suspects ran two `tern settings` with different flags. One was undone in 15 of 80 rounds.

## Cause

The command read all settings, and wrote all back. So did `offsite start`, which could shorten the history again, and the benchmarks. `drain` marked its node at every poll, and so undid a `--cancel`.

## Fix

They send only what is to change, and the leader applies that in one conditional write. A drain's polls change nothing. `SetSettings` in Go still replaces everything, as it says: guessing from the pointer what its caller had changed would have broken programs that restore saved settings.

## Test

`sim.TestBugChangesOfTwoSettingsUndoEachOther` and `sim.TestBugDrainsAtOnceLeaveNoServerOrUndoACancellation`.

## Cost

A new call, `change-settings`, and a field in two others. Under a leader of 0.1.0 the commands work as before.
