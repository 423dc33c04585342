# B240: An export's page index hid rows from other readers

## How it showed

An independent test of files found it. DataFusion found none of five rows with `value = 'alarm'`.

## Cause

Told to keep no bounds for the values, parquet-go 0.32 still wrote an index, which said that all were empty.

## Fix

Its version 0.34.3 leaves that index out.

## Test

`transfer.TestBugAParquetExportHasNoFalseBoundsAndItsLargestCellFitsALine`.

## Cost

Earlier exports still have the false index.
