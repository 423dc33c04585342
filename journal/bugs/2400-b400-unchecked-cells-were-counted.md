# B400: An import counted cells that it had not compared

## How it showed

It was listed as K27, from reading the code. With a full `TMPDIR`, or after 67 million cells from a pipe, replaced cells counted as imported, and the exit code was 0.

## Cause

The list of written cells ended there, and the report only added a note.

## Fix

A pipe's list has no fixed end: it may take half of the free space. Cells that still cannot be compared are left out of the count, and the import exits with 1 and the cause.
To stop at once would end a stream that was writing well.

## Test

`cli.TestBugAnImportThatCouldNotLookForRepeatsSaysSoAndCountsNoneOfThem`.

## Cost

An endless pipe takes more of `TMPDIR`.
