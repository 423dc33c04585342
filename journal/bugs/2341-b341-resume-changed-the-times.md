# B341: An import that 0.1.0 began went on with other times

## How it showed

An independent test of the fixes to imports found it. The first part had the import's time and the rest the file's, so an older reading stayed the newest.

## Cause

The fix of B230 changed what `time none` means in a progress file.

## Fix

It means no time again, and the new default is written `time unnamed`. So the run is refused as another job, unless it has `--time none` or `--timestamp`.

## Test

`transfer.TestBugAnImportThatBeganWithoutTimesDoesNotResumeWithThem`.

## Cost

That flag is needed also if the file has no times.
