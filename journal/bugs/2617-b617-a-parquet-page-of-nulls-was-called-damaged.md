# B617: a Parquet page of nulls was called damaged

## How it showed

An independent test of imports read a sound file of parquet-java 1.13, with a version 2 page that has only nulls. The import called it damaged, as 0.1.0 did.

## Cause

That writer gives such a page no bytes of values, and still marks it as compressed. The decoders of Snappy, gzip and Brotli refuse no bytes.

## Fix

With Snappy and gzip, no bytes decode to no bytes. Zstandard and LZ4 already did that. Brotli is [B618](2618-b618-a-brotli-page-of-nulls.md).

## Test

`transfer.TestBugAParquetPageOfNullsIsCalledDamaged`.

## Cost

The library now refuses a Snappy or gzip page that exceeds its stated size after it has decoded it, and not before. A damaged one can so take up to 4 GiB with Snappy, or about 1,000 times its size with gzip.
