# B532: a resumed import forgot the lines that it had left out

## How it showed

An independent test of clients stopped an import that named a missing family, added that, and resumed. It ended with 0 and no bad lines, and 3,498 rows were absent.

## Cause

A resumed run judges the earlier lines by the table as it is now, and takes the good ones for written.

## Fix

It compares its count of bad lines with that in the progress file, and refuses if it has fewer. To write those lines now could undo later ones. With `--force` it goes on, and counts them as bad.

## Test

`transfer.TestBugAResumedImportForgetsNoLineThatWasLeftOut`.

## Cost

None.
