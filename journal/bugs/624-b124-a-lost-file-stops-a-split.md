# B124: a tablet with a lost file cannot split

## How it showed

In the simulation, a tablet had a file with no sound copy, and served its other keys. An order to split it did not end within a minute, whether or not the key was in that file's range.

## Cause

`lane.Split` measures each piece's share of the tablet's files, and failed if it could not read one.

## Fix

A slice whose index is damaged or missing in every copy keeps the size that was guessed from its keys. While a copy is only out of reach, a split still fails and is tried again.

## Test

`sim.TestBugATabletWithALostFileCannotSplit` splits beside the lost file and within it. The lost rows still give errors.

## Cost

The size of such a piece may be wrong.

## Second review

A tablet was split three times within a lost file, and asked to compact. When the file came back, all its rows were served (`sim.TestALostFileThatReturnsAfterSplitsHasAllItsRows`).
