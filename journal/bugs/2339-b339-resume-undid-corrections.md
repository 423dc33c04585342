# B339: A resumed import undid corrections

## How it showed

An independent test of the fixes to imports found it. After a family was added, `--resume` overwrote a corrected cell and brought back a deleted row.

## Cause

The fix of B229 wrote every line again after any change that might have dropped cells, and counted a new family as one.

## Fix

No line is written again. The import refuses, and `--force` writes the remaining lines, as after old rows were dropped to make room. A family counts only if it was there before, and has been made anew. `PutIfAbsent` would still bring back deleted rows.

## Test

`transfer.TestBugANewFamilyChangesNothingOfHowAnImportResumes`. `transfer.TestBugAnImportResumesAfterADropOnlyIfForced` replaces TestBugAResumedImportWritesAgainWhatWasDropped.

## Cost

Two harmless alterations also need `--force`, since a table's definition does not show its former rules.
