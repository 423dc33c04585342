# B310: An import's messages named the wrong cause

## How it showed

An independent test of files found it. A gzip file was "not UTF-8", a header with an open quote "had no comma", and a wrong `--date-order` or a zone such as `CET` gave only "not a time".

## Cause

One message served for several causes.

## Fix

Each has its own, as have a workbook, other compressions and a leap second.

## Test

`transfer.TestBugOrdinaryFilesAreReadOrTheirFaultIsNamed` and `mapping.TestBugIntervalsAreNoOffsetsAndEveryDayHasAStart`.

## Cost

None.
