# B495: an export to Parquet could not be resumed

## How it showed

An independent comparison of the documents found that P33, the manual and `export --help` promise that an export resumes, while `--resume` was refused for Parquet.

## Cause

An export resumes by cutting its file back to a saved length. A Parquet file is of no use without its footer, which the library keeps in memory.

## Fix

It now goes the way of the other formats. `FILE.partial` holds the lines that the Parquet writer takes, each passage as a zstd frame, and the file is made from them at the end.
A kill in that last step repeats only that step. Without `--resume` it starts afresh, as it always has, so that a nightly script is not stopped by one failed night.

## Test

`transfer.TestBugAParquetExportCannotBeResumed`. `test/ingest` asserted the refusal, and now asserts that there is nothing to resume.

## Cost

The disk holds the compressed lines beside the file until the end, and reading the table no longer overlaps with writing Parquet. Neither was measured.
