# B586: a restored copy of another table keeps deleted bytes

## How it showed

An independent test of B561's fix flushed two tables into one file, restored a copy of one, and deleted the backup. A row that was deleted from the other was still on disk after `tern compact`.

## Cause

`Coverage.Add` counted a section once for each table that shares it, so the file seemed wholly alive. `Overdue` used the same sum, which broke the bound of 28 days.

## Fix

A section counts once, by its offset. The sum is only advice to rewrite: it deletes nothing.

## Test

The case "restored" of `sim.TestBugACompactionLeavesDeletedBytesInASharedFile`, and two cases of `compaction.TestAnOldFileIsOverdueIfAnyOfItsRowsIsInNoSlice`.
The first passed without the fix while it restored only one copy, which was smaller than the dead section.

## Cost

A round of the collector holds 24 bytes more for each file, and 8 for each section.
