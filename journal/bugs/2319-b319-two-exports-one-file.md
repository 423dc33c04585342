# B319: Two exports wrote one file

## How it showed

An independent test of clients and connectors found it. An export was suspended, and finished by a second with `--resume`. The first then added every cell again to the finished file.

## Cause

Nothing locked `FILE.partial`.

## Fix

An export holds a lock on that file from before it reads its progress until after the renaming. A second is refused.

## Test

`transfer.TestBugASecondExportLeavesTheFirstsFileAlone`.

## Cost

None. A file system without locks gives no protection.
