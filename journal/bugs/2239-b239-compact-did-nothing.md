# B239: `tern compact` reported success, and left deleted data

## How it showed

An independent test of the engine raised an age limit during `tern compact`. The command succeeded, and the deleted value stayed on the disks.

## Cause

The change made the commit refuse the merge's result. Nothing passed that on, so the tablet counted as done.

## Fix

A tablet is done only if its result went into a commit. Otherwise the master orders it again, whatever spoilt it.

## Test

`sim.TestBugACompactionThatARuleSpoilsIsDoneAgain`.

## Cost

The command takes longer when it is disturbed.
