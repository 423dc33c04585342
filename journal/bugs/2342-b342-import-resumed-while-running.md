# B342: An import was resumed while it ran

## How it showed

An independent test of the fixes to imports found it. A suspended import went on after a second had finished it, and 600,000 lines gave 1,190,000 cells.

## Cause

Nothing locked the progress file, and since B322 each run reserved other timestamps.

## Fix

An import holds the lock that an export does, on a file beside its progress file.

## Test

`transfer.TestBugAnImportThatRunsCannotBeResumed`.

## Cost

A kill leaves that empty file until the next run. A file system without locks gives no protection.
