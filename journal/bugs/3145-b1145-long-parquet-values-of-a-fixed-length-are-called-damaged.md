# B1145: long Parquet values of a fixed length are called damaged

## How it showed

A test of faults that other systems have reported. Binary of a fixed length of 32,768 bytes or more is refused as damage. Nothing is imported.

## Cause

The library's decoders stop at 32,767 bytes.

## Fix

None yet.

## Test

`transfer.TestBugLongParquetValuesOfAFixedLengthAreCalledDamaged` is expected to fail.

## Cost

None.
