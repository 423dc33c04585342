# B247: One field went to different columns from different formats

## How it showed

An independent test of files found it. `Speed` became `speed` from CSV, and `Speed` from JSON Lines and Parquet. A series counted one reading of three.

## Cause

Only the reader of CSV lowered names.

## Fix

Every format and both bridges now follow the table: a name with capitals goes to whichever of its two spellings the first and last 100 rows have. The format's old habit decides only for a new column.
To lower every name, or none, is simpler. But at the upgrade either would move a running feed to new columns without a word, which is this very bug.

## Test

`transfer.TestBugAFieldGoesToOneColumnFromEveryFormat`.

## Cost

Two short scans at the start. A column that those rows lack is not seen. If they cannot be read within 5 s, as with a token that may only write, the import or bridge says so and keeps its habit.
