# B1293: the advice after a drop overwrote a later file

## How it showed

An independent test of B1256's fix. After a drop, a resumed import said to import the second file by itself, and called the third whole. To do so wrote the second's values over the third's.

## Cause

A file was named only if a mended one had replaced its cells. What the advice itself would replace was not counted. 0.2.0 had named the third only if the mended file overlapped it too.

## Fix

A file is named too if its bounds overlap those of an earlier one that is left to be imported by itself.

## Test

`transfer.TestBugAfterADropTheFilesAfterABlockedOneAreNamedToo`, and the script that showed it.

## Cost

It may have no cell in common with that file.
