# B232: Integers from DuckDB's Parquet were stored wrongly

## How it showed

An independent test of files found it. Of 100 longitudes in a file of `parquet_version v2`, 99 were stored as other numbers, with no error.

## Cause

DuckDB packs the deltas of a 32-bit column in up to 33 bits. parquet-go unpacks them as 32-bit numbers, also in its version 0.34.3.

## Fix

Such pages are decoded in 64 bits and cut to 32, in `parquet_deltas.go`. The library lets nobody replace a standard decoder, so that takes a `go:linkname`. To refuse the files would have taken a reader of pages of our own.

## Test

`transfer.TestBugOtherWritersParquetIsReadAsTheyMeantOrRefusedByName`. Once, 15 files of 5,000 random rows and 48 columns, from DuckDB, pyarrow and Polars, in both page versions and with their several encodings and codecs, all gave their writers' values.

## Cost

A new version of the library may move its table of decoders. The test then fails.
