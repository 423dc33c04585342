# B1256: a resumed import of files brought dropped rows back

## How it showed

An independent test of imports. The first of three files was a cut download. A device of another was erased, and the first was fetched again. `--resume --force`, which is said to write only the remaining lines, wrote both finished files again, and the device was back.

## Cause

Later files win, so after a mended file those whose bounds overlap it are written again. Nearly all files of one period overlap. Nothing asked whether rows had been dropped since.

## Fix

The progress file notes the last run that found a drop. A file that began before that is not written again. It fails, and says that an earlier file may have won.

## Test

`transfer.TestBugAFinishedFileIsNotWrittenAgainAfterADrop`.

## Cost

After a drop, such an import ends with 1 even if its files share no cell.

## What an independent test of the fix found

The mended file itself was still written whole after a drop. It is now refused too, if it had written any cell: `TestBugAMendedFileIsNotWrittenAgainAfterADrop`.
The script that first showed the bug wants the exit code 0, and so cannot tell any more. The erased rows stay away.

## Deletes and corrections

The same rewrite undid a correction, or a delete of a single row, which an import cannot see. It did so after a plain interruption too, if a later file had finished beside an earlier one.
Now a later file writes [just the cells that the earlier one has replaced](../1776-an-import-repairs-only-replaced-cells.md). After a drop it fails only if there is such a cell.

`TestBugAMendedFileUndoesNoChangeOfACellThatItLacks` has a model, with and without timestamps. `TestBugAFileIsRepairedThoughTheRunThatReplacedItsCellStopped` and `TestBugADropDoesNotFailAFinishedFileThatHasLostNoCell` have the edges.
`TestBugAFinishedFileIsNotWrittenAgainAfterADrop` now gives its two files a common cell, since without one the import rightly succeeds.

A changed file is still written whole, as the user asks by changing it. Progress from 0.2.0 has no list of cells, so a file that 0.2.0 had already mended still has the later ones written whole.
