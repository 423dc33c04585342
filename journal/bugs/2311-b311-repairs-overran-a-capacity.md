# B311: repairs of logs took a node beyond its capacity

## How it showed

An independent test of storage brought back a node of 64 MiB after 200 MB of log had been written. It then held 140 MiB.

## Cause

The mend of a segment claimed room for no bytes, and four ran at once.

## Fix

It claims what the copy will grow by: at once if the length is known, and otherwise record by record. A seal's mend still claims nothing, since the recovery is what frees the room.

## Test

`sim.TestBugRepairsOverrunANodesCapacity`.

## Cost

Such a segment keeps two copies until it is flushed, or its volume moves.
