# B618: a Parquet page of nulls was called damaged under Brotli

## How it showed

The test for [B617](2617-b617-a-parquet-page-of-nulls-was-called-damaged.md) tried five codecs. No real file has shown it.

## Cause

As in B617. Its wrapper takes away the library's limit on a page's decoded size, and a few bytes of Brotli can expand to fill the memory, so Brotli was left unwrapped.

## Fix

The library hands a codec a buffer of the page's stated size. `boundedBrotli` stops one byte after that buffer's end, and the library then refuses the page.

## Test

`transfer.TestBugAParquetPageOfNullsIsCalledDamaged`, and `TestABrotliPageIsNotDecodedFarPastItsStatedSize`.

## Cost

A new Brotli reader for each page.
