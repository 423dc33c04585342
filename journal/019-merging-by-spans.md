# Merging by spans

## Problem
Dashboards read eleven rows for each one written. The usual merge takes every cell through a heap and a check for deletes
and expiry, and has to decode it first. Yet in a day scan nearly every cell is live, and the layers follow one another in
long stretches.

## Options
One merge has both paths, so they can be compared. On four cores shared with other work:

| | |
| --- | --- |
| a day of 4,320 rows from six cached slices and a buffer, by spans (`BenchmarkDayScan`) | 95–101 µs, or 23 ns a row; 3 KB allocated |
| compacting ten slices of readings, decoding and encoding included (`BenchmarkCompact`) | 106–157 ns a cell |
| the same with random keys, where no stretch is long | 346–389 ns a cell |

## Choice
Gallop in the leading layer to the next layer's first row. Rows before that are in no other layer, so nothing hides them.
If their block's summary shows no delete and no timestamp that could have expired, they are passed on with only their keys
decoded. All else goes cell by cell through one `Sieve`, which the buffer uses too, and is gathered into a block.

Under a version limit a summary is not enough, since a column may go on in the next block. Decoding the end of every block
would have cost the commonest rule, one version, all the gain. So a slice records whether any of its columns has two cells.

A layer has ended only if it returns `io.EOF` itself. An error that wraps it, as a lost connection's may, is a failure.

## Wrong guesses
None came to light in this part.
