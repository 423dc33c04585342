# B366: A put after side-by-side imports was lost

## How it showed

An independent test of the fixes to imports found it. Twelve files without times, each with 260,000 lines for one row, were imported at once. Then a put corrected each row, and about half of those were never seen.

## Cause

The fixes of B322 and B343 move an import's timestamps past those that others have reserved in the table, and a file's spans doubled. The last cells were seconds ahead of the clock, and so newer than the puts.

## Fix

An import writes no cell before its time has come. Waiting only at the end would not cover one that is killed. A file reserves just the milliseconds that it uses, batch by batch, which keeps each wait short.

## Test

`transfer.TestBugAPutAfterAnImportIsTheNewestVersion` and `transfer.TestBugAnImportReservesOnlyTheMillisecondsThatItUses`.

## Cost

The imports of a table share a million repeats of a cell each second. A file with many repeats makes up to one call and one sync for each 256 KiB. The clock is still the importer's, so one that is ahead of the servers' can hide a put by that much.
