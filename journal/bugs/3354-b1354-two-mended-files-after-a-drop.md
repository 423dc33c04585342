# B1354: of two mended files, the earlier won after a drop

## How it showed

An independent test of B1350's fix. Two files had a bad line each, rows were dropped, and both files were mended. The resumed import advised to import just the mended lines of each. The first's then replaced a cell of the second.

## Cause

A changed file got that advice before anything had looked at the files before it.

## Fix

If an earlier file is left to be imported by itself, the advice is to import all of the later one after it.

## Test

`transfer.TestBugOfTwoMendedFilesTheLaterIsImportedWholeAfterADrop`.

## Cost

Such a file is reported only once the earlier files have ended. By reading, a later file that the run imports for the first time is still not named.
