# B187: with a large catalog, a server that has let tablets go cannot trim its log

## How it showed

With 1.2 million tablets ([942](../942-record-of-a-thousand-nodes-with-relays.md)), 22 servers logged "trouble trimming the log" every 20 s, from the fill until the faults began.

## Cause

Before such a trim, the server has all tablets of the catalog flushed. It asked one after another, within one limit of 10 s. There were 147, and every attempt began again with the first.

## Fix

Each tablet has the limit to itself, and 16 are flushed at a time. In two of three later runs some attempts still timed out, within half a minute of the flush of every tablet. None did after that.

## Test

`tabletserver.TestALargeCatalogIsFlushedButAFrozenServerIsNotWaitedFor` fails if the limit is for all.

## Cost

Those logs grew, and the catalog was flushed for nothing. In a longer run, they would have reached their limit.
