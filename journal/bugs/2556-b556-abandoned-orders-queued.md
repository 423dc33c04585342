# B556: abandoned orders queued for a tablet's lock

## How it showed

In an independent test of the core, one server had 2,126 flushes queued, and tables stayed unserved for six minutes.

## Cause

An order waited for the change lock, and was carried out, even after its caller had given up and sent another. Under writes each flush has work to do.

## Fix

An order leaves the queue when its context ends. That covers flushes, compactions, alterations, drops and releases.
The turn of `FlushSome` is no longer a deadline, or a flush whose caller still waits would lose its place.
Splits, merges and direct handovers still wait. The large run was not repeated.

## Test

`sim.TestBugAbandonedFlushesHoldUpLaterOrders`.

## Cost

None.
