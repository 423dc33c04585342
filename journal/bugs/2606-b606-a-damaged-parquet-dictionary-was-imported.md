# B606: a damaged Parquet dictionary was imported

## How it showed

An independent test of imports flipped one bit in the dictionary page of an export. All 1,000 cells of `speed` were imported as `wpeed`, with exit code 0, though the page had a checksum.
Files of pyarrow did the same. While fixing it, a flip of each bit in turn showed that damage to a page's header could drop a column's last cells, also with exit code 0.

## Cause

parquet-go compares the checksum of each page that it reads in turn. But its reader of rows first seeks to row 0, past the dictionary page, which it then fetches by a way that has no check.
It also takes the end of any one column for the end of the row group.

## Fix

The import leaves out that seek, so the library checks the dictionary as it does the other pages. Each row must have every column. Exports already had a checksum on every page.
A first attempt counted each page's rows instead, and missed optional columns, whose pages count their rows by the levels.

## Test

`transfer.TestBugADamagedParquetDictionaryIsImported` damages each byte of each page of an export, and each data page's count.
By hand, 63 sound files of pyarrow, DuckDB, Polars and DataFusion gave the same cells as before, and an export of 0.1.0 came back whole.

## Cost

One more pass over each row's values, which was not timed. The rows before a damaged page are written, as before.
Parquet has no checksum for a page's header or the footer, and many writers give pages none, so not all damage shows.
A header that counts too few values still sent that column's later values to the wrong rows, which is [B616](2616-b616-a-parquet-page-count-shifted-a-column.md).
