# B761: an ambiguous correction failed the other entries for its row

## How it showed

A batch had four entries for one row. Two named a millisecond with two versions, and all four got `FAILED_PRECONDITION`, which no client retries. The fix of B651 had brought it.

## Cause

A server commits a call's entries for one row together, and gave them all one error. A gateway's call may hold the entries of several callers.

## Fix

Only the entry with the ambiguous mutation fails for good. The others are refused for now, and the gateway sends them again in their order.

## Test

`bigtable.TestBugAnAmbiguousCorrectionFailsItsRowsOtherEntries`.

## Cost

One more call for each ambiguous entry of a row.
