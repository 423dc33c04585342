# B1350: a mended line lay beyond its file's bounds

## How it showed

An independent test of B1293's fix. A file's last line was bad, and a later file had that cell. After a drop, the resumed import named only the mended file. To import that by itself overwrote the later file's value.

## Cause

Later files were named if they overlapped what the blocked file had written. Its mended lines were no part of that.

## Fix

Every finished file after a blocked one is named, if it has written anything. The comparison of bounds is gone.

## Test

`transfer.TestBugAFileThatHasTheCellOfAMendedLineIsNamedAfterADrop`, and the script that showed it. B1293's test now requires its fourth file to be named too.

## Cost

After a drop, the user is told to import files again that may have no cell in common with the mended one.
