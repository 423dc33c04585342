# B151: Stock clients listed only 1,000 tables

## How it showed

Python's `list_tables()`, Go's `Tables` and `cbt ls` gave 1,000 of 1,001, with no error.

## Cause

They read one page, and a page ended at 1,000. A page of 1,000 large schemas could also pass the 4 MiB that clients take.

## Fix

A page ends at the size that was asked for, or else just under 4 MiB, which holds over 60,000 names of usual length. Beyond that a client has to follow the token. To send more would fail the clients that do.

## Test

`translate.TestAPageOfTablesEndsOnlyWhereItMust`.

## Cost

A page may be larger. The gateway already held the whole list.
