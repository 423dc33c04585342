# B510: letters that a bridge may not read outlive the age limit

## How it showed

The fix of B415 left it.

## Cause

A table of letters that somebody made without an age limit is swept by the bridge, which has to find the letters.

## Fix

None. The bridge could keep the letters' keys in memory, but not across a restart. To leave the value out would lose a reading that only seems expired, as by a wrong `--time-unit`.
To refuse to start would stop every bridge that was set up as the manual of 0.1.0 says, over data that is kept as its table's rule asks.

## Test

`ingest.TestBugABridgeThatMayNotReadLeavesExpiredReadingsInLetters`, which is expected to fail.

## Cost

None.
