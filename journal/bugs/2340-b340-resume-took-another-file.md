# B340: A resumed import took another file

## How it showed

An independent test of the fixes to imports found it. After a family was added, changed input replaced the first run's cells.

## Cause

To write every line again, the fix of B229 forgot the checksum before it was compared.

## Fix

That code went with [B339](2339-b339-resume-undid-corrections.md).

## Test

`transfer.TestBugANewFamilyChangesNothingOfHowAnImportResumes`.

## Cost

None.
