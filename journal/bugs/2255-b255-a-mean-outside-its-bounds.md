# B255: a mean was shown outside its own bounds

## How it showed

An independent test of files and pages saw the one reading 123456 plotted with the mean 123460.

## Cause

The plot and `tern series` rounded the mean to fewer digits than its bounds.

## Fix

They have the same precision.

## Test

`TestTheMeanOfOneReadingIsShownAsThatReading`.

## Cost

None.
