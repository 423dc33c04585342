# B306: Sound Parquet files were refused

## How it showed

An independent test of files found it. One had an empty row group, one began with an unsigned number above 2^31, and one had an export's columns in another order.

## Cause

The pages of an empty group were sought, a first value had to be signed, and columns were found by position.

## Fix

Empty groups are passed over, the decoder of [B232](2232-b232-parquet-wide-deltas.md) takes the number, and columns are found by name.

## Test

`transfer.TestBugOtherWritersParquetIsReadAsTheyMeantOrRefusedByName`.

## Cost

None.
