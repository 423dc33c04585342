# B343: Imports from pipes overwrote each other

## How it showed

An independent test of the fixes to imports found it. Two of them lost over a quarter of their cells, and succeeded.

## Cause

The fix of B322 left out streams.

## Fix

A stream reserves just the microseconds that it uses, so none is pushed further ahead than the others' lines need. Chunks that have queued share one call, and one save of the progress file. That replaces the list of unsaved stamps.

## Test

`transfer.TestBugStreamsOverwriteNothingOfEachOtherAndResumeAsTheyBegan`.

## Cost

A slow stream without times makes one more call for each line, and waits while the catalog is not served. Where two meet, one's timestamps are no whole milliseconds. Reservations are in memory, so imports can still meet just as the catalog changes servers.
