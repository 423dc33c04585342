# B1124: a Parquet import took sixteen times its row group

## How it showed

A test of faults that other systems have reported. 500 pictures of 256 KiB in one row group took about 2 GiB to import.

## Cause

4,096 rows were decoded at once, whatever their size, and all were turned into text before any was written. A byte that is no text takes five.

## Fix

A batch begins with one row, and grows while its rows take under 4 MiB. Text is made for 4 MiB of them at a time.
The footer's sizes were no use, since a dictionary hides them: one such file has 74 KiB. If large rows follow many small ones, one batch still holds up to 4,096 of them as they are decoded, but not as text.

## Test

`transfer.TestBugLargeParquetValuesAreTurnedIntoTextAFewAtATime`.

## Cost

One more pass over the decoded values. It was not timed.
