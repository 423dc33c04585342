# B1119: a Parquet timestamp of twelve bytes was stored as bytes

## How it showed

A test of faults that other systems have reported. A `TIMESTAMP` on twelve bytes was stored as those bytes, with exit code 0.

## Cause

The library drops an annotation that it cannot read in the column's physical type, and we asked only the library.

## Fix

The import compares each leaf with the footer. If any annotation has been dropped, it refuses the file and names the column. An annotation that is newer than the library cannot be seen in this way, since its footer decoder passes over it.

## Test

`transfer.TestBugAParquetTypeThatTheLibraryDropsIsRefused`.

## Cost

Such a column must be cast before the import.
