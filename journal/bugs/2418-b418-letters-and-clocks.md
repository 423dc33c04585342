# B418: Letters were ordered by their bridges' clocks

## How it showed

The fix of B226 recorded it as left.

## Cause

Each bridge stamped its letters by its own machine.

## Fix

A round that has letters asks for the cluster's time.

## Test

`bridge.TestBugAFastClockMakesNoLetterWinOverALaterOne`.

## Cost

One call in such a round, which waits while the catalog is not served.
