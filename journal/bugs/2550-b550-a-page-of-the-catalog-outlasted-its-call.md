# B550: a page of the catalog could outlast its call again and again

## How it showed

`archive.TestBugACopyThatHasSplitIsRefusedItsLargeRules` failed on crowded cores, after a minute without progress. On half a core, the servers logged 36 listings of the catalog that were cut off.

## Cause

A page ended at 2 MiB of answer, or 50,000 rows. The master asks for outlines and skips the rows that are served, so with rows of 90 KB one page read a whole tablet of the catalog: 45 MB.
If that took over the call's 5 s, the work was thrown away and the same page was asked for again.

## Fix

A page also ends once it has read 8 MiB. On a shared core no listing was then cut off.

The test still failed there: it takes over 100 CPU-seconds, and a call gives up after a minute in which no tablet is served. So it now has cores of its own in CI, with the same size and limits.
A user whose `copy-in` gives up like that is told to run it again.

## Test

`clustertest.TestBugAPageOfTheCatalogReadsAnyNumberOfBytes`.

## Cost

One more call for each 8 MiB of rows, which is the size at which a tablet of the catalog splits. A backup's rows lie in larger tablets, and take more calls. Not timed.
