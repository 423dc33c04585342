# B1281: a node that named an earlier table ended a scan

## How it showed

By reading, in the search for B1280, and then against the client's scripted cluster. It was not tried on real processes. 043d5399 has the same code.

## Cause

A scan or a reduction took any other ID under its table's name for proof of a drop. But a client may forget a table in the middle of a read, as after a refused `DropTable`.
A node then names the table from its memory, which may lag by any amount.

## Fix

IDs only rise, so only a higher one proves a drop. After a lower one the client asks again. Scans and reductions share that rule (`Table.findIn`).

## Test

`client.TestBugANodeThatNamesAnEarlierTableEndsNoScan`.

## Cost

None.
