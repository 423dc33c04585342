# B435: a flood of cancelled calls could still hold up a connection's writes

## How it showed

The fix of B197 left it, and it was listed as K94. With headers of over 1 KiB, or before any call had succeeded, all of 5,120 calls that came with their cancellations were served.

## Cause

Such calls were not held until the reader had seen the rest of its buffer, since a held call is in no budget.

## Fix

They are held too. Those with the same long headers share one copy, and a connection holds only twice the longest headers in all. A connection that has TLS and has shown no token is read one call at a time, as before.

## Test

`admission.TestBugCancelledCallsAreServedBeforeAnySuccess` and `TestBugCancelledCallsWithLongHeadersAreServed`.

## Cost

None that was measured.
