# B616: a Parquet page that counted too few values shifted its column

## How it showed

The fix for B606 left it, by reading. A test then lowered the count in the first page of one column of 8,192 rows. The reader handed on 7,168 rows, most with the next row's value, before it called the file damaged.

## Cause

No checksum covers a page's header, and a short column showed only at the end of its row group.

## Fix

Before any row of a group is handed on, each of its columns is read to the end, and its values are counted against the footer.
A first attempt added up the pages' counts. By reading, that misses a header with too many nulls, whose page also ends early.

## Test

`transfer.TestBugAParquetPageThatCountsTooFewValuesShiftsItsColumn`: required, optional and repeated columns, in pages of both versions.
By hand, the files of Apache's parquet-testing but for its 2 GB map, and files of pyarrow, DuckDB and DataFusion, gave the same rows or errors as before, but for B617's. Files of Polars and fastparquet are still taken.

## Cost

Each page is read and decoded twice. An import was not timed. The library's warning about the padding in fastparquet's pages comes twice. A row group with a damaged page now gives no rows at all.
Other damage to a header, which leaves the count right, can still pass.
