# B510: letters that a bridge may not read outlive the age limit

## How it showed

The fix of B415 left it.

## Cause

A table of letters that somebody made without an age limit was swept by the bridge, which had to find the letters.

## Fix

A bridge exits if its letters would outlast the readings, and names the command that mends it. The sweep is deleted. [The entry](../1111-letters-may-not-outlast-readings.md) has the options.

## Test

`ingest.TestBugABridgeExitsIfItsLettersWouldOutlastTheReadings`.

## Cost

One `tern table alter` for a bridge that was set up as the manual of 0.1.0 says. Each bridge reads one more definition every 2 s.
