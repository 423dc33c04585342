# B1002: a mended file undid the later files of its import

## How it showed

By reading, and then in a test. The second of twelve files had a bad line. It was mended, and `--resume` wrote it again and passed over the others.
Its values replaced the later files' corrections, and the command ended without a word.

## Cause

The order of files held only within a run.

## Fix

Runs are numbered, and each file's progress has the bounds of its keys and timestamps. A file is written again if an earlier one whose bounds overlap was written in a later run than that in which it began.
To write all later files again would cost years of history for one bad line.

## Test

`transfer.TestBugAMendedFileUndoesLaterOnes`, `transfer.TestAFileIsRepairedOnlyIfAnEarlierOneMayHaveReplacedItsCells`.

## Cost

If all files have the same period and interleaved keys, all after the mended one are written again. After a kill, up to seven may be. A file whose timestamps the import chose never is, since its cells would get second versions.
