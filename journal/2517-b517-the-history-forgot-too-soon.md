# B517: a busy server refused writes that conflicted with nothing

## How it showed

A review of the write path suspected it. In a test, a write that had waited a second, while a million other rows were written, was refused.

## Cause

The history of writes had four generations, however fast they filled. An attempt that is older than all of them must be refused.

## Fix

A generation is kept for 5 s after it has ended, up to 16 of them. That is 1.4 million rows, and a usual attempt runs out within a second. Beyond that a write is still refused once, and then has a place.

## Test

`late.TestBugABusyServerRefusesWritesThatConflictWithNothing`. The flood in `TestAFloodOfOtherRowsLetsNoLateWriteInAndKeepsNoLiveOneOut` is four times as large, so that the history still forgets.

## Cost

A busy server's history takes up to 24 MiB, not 6. Not timed.
