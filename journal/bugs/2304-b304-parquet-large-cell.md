# B304: An exported cell of 80 MiB could not be imported

## How it showed

An independent test of files found it. The import asked whether a quote was left open.

## Cause

It escaped the export's escapes again, so a byte took eight, and a line has room for six.

## Fix

The texts of an export's columns are only quoted. The export also no longer repeats values in the headers of its pages.

## Test

`transfer.TestBugAParquetExportHasNoFalseBoundsAndItsLargestCellFitsALine`.

## Cost

None.
