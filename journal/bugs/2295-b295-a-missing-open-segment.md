# B295: a missing copy of an open segment was not rebuilt

## How it showed

An independent test of storage removed an open segment's file from a running node. `tern check` still called it missing after 90 s.

## Cause

The node went on appending to the unlinked file, so the writer had no reason to roll.

## Fix

A node that finds the file missing, in a check or in the master's pass over open segments, ends its stream. The log rolls, and the closed segment is repaired.
So it does if the file is shorter than what was synced, as when another has taken its name (`sim.TestALogLeavesASegmentWhoseFileWasReplaced`).

## Test

`sim.TestBugAMissingCopyOfAnOpenSegmentIsNotRebuilt`.

## Cost

None.
