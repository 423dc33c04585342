# B246: Some Parquet values were stored as something else

## How it showed

An independent test of files found it. FLOAT16 became two raw bytes, `24:00:00` became `00:00:00`, and the largest timestamp in milliseconds became `-1000us`.

## Cause

The library did not know FLOAT16. A time of day was formatted as an instant, and a far timestamp was converted to microseconds. Types that are named only on a group, or in the file's metadata, were not seen.

## Fix

The newer library has FLOAT16. A far timestamp keeps its own unit. Comparing all of DuckDB's types, and 40 of pyarrow and Polars, with what they read back showed more: a duration now has its unit, from Arrow's schema, and DuckDB's infinities and times with a zone are as it shows them. VARIANT, GEOMETRY and integers of 128 bits are refused by name.

## Test

`transfer.TestBugOtherWritersParquetIsReadAsTheyMeantOrRefusedByName`.

## Cost

A duration is no longer a bare number. Arrow's schema needs the `flatbuffers` package.
