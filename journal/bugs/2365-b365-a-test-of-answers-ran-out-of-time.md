# B365: a test of answers failed on busy cores

## How it showed

`TestABlockThatLateRowsCutIntoIsSentOnce` got too few cells, under the race detector on a crowded machine.

## Cause

An answer rightly ends after a second, and names the rest. The test took one answer for the whole.

## Fix

It runs under a fake clock, with the same assertions.

## Test

That test.

## Cost

None.
