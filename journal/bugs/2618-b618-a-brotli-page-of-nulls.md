# B618: a Parquet page of nulls is called damaged under Brotli

## How it showed

The test for [B617](2617-b617-a-parquet-page-of-nulls-was-called-damaged.md) tried five codecs. No real file has shown it.

## Cause

As in B617.

## Fix

None. B617's wrapper takes away the library's limit on a page's decoded size, and a few bytes of Brotli can expand to fill the memory. The fix belongs in parquet-go.

## Test

The Brotli case of `transfer.TestBugAParquetPageOfNullsIsCalledDamaged` is the expected failure.

## Cost

None.
