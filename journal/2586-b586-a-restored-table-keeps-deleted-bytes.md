# B586: a restored copy of another table keeps deleted bytes

## How it showed

An independent test of B561's fix flushed two tables into one file, restored a copy of one, and deleted the backup. A row that was deleted from the other was still on disk after `tern compact`.

## Cause

By reading, `Coverage.Add` counts a section twice if two tables share it, so the file seems wholly alive. `Overdue` does the same, which may break the bound of 28 days.

## Fix

None has been tried.

## Test

None yet.

## Cost

None.
