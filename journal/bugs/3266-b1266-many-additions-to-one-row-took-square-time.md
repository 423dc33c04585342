# B1266: many additions to one row took square time

## How it showed

A simulated test of replicas, which writes 39,321 totals to one row, went from 5 s to 433 s. It still passed, and was noticed only because an engineer's run of it did not end.

## Cause

B1136's sparse scan divides its columns whenever it passes 512 unwanted cells, and counted those before its first column too. Not every source seeks: some begin at the row's start. Then every new scan passed 512 at once, and was divided again, down to one scan of the row for each column.

## Fix

Cells before a scan's first column divide nothing. They are added up, as the price of a new scan, and a gap must be longer than that sum to be worth one.

## Test

`block.TestBugScansThatCannotSeekPassARowOnlyAFewTimes`. The simulated test takes 5 s again.

## Cost

After many seeks a scan passes longer gaps than it need.
