# B487: A standby that was cut off for 7 days wrote its queue

## How it showed

An independent test of the bridges' fixes saw by reading that a running standby escapes the check of B411.

## Cause

It was checked only at its start, and went on signing while it had no broker.

## Fix

It signs only while it is connected, and is checked whenever it reads the record.

## Test

`ingest.TestBugAStandbyThatWasCutOffForTooLongDoesNotWriteItsQueue`.

## Cost

If a broker or the cluster is down for 7 days, the second bridge to return can exit, as if both had been stopped.
