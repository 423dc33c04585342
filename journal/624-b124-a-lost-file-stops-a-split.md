# B124: a tablet with a lost file cannot split

## How it showed

In the simulation, a tablet had a file with no sound copy, and served its other keys. An order to split it did not end within a minute, whether or not the key was in that file's range.

## Cause

By reading: `lane.Split` measures each piece's share of the tablet's files, and fails if it cannot read one.

## Fix

None yet. A drop of rows guesses the sizes that it cannot measure, and a split could too.

## Test

`sim.TestBugATabletWithALostFileCannotSplit` is an expected failure.

## Cost

None yet.
