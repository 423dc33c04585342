# B581: a queued split of the catalog held up commits

## How it showed

In the run of [B578](2578-b578-orders-to-alter-piled-up.md), an independent test of the core, commits timed out at rows of the catalog for over a minute. They went through just as the catalog was split. A recovery's claim was among those that waited.

## Cause

A split of the catalog locked the rows that it cuts at, and then queued for the tablet's change lock, there behind a hundred flushes. Meanwhile those rows' tablets could not be claimed, flushed or altered.

## Fix

It takes the change lock first. A commit that holds one of the rows, and is throttled until a flush, now keeps the split and that flush waiting until its own few seconds are up.

## Test

`sim.TestBugAQueuedSplitOfTheCatalogHoldsUpCommits`. The large run was not repeated.

## Cost

The change lock is also held while the rows are read.
