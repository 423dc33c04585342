# B1138: a bridge that was hours behind raised no alert

## How it showed

An independent test of the manual saw the lag go 7,169, 40, 7,138 and 37 s under a token's limit. Each dip restarted the alert's five minutes.
An independent test of the bridges saw one reading from the future, which the table refused, hide the lag too.

## Cause

The readings' age was forgotten 5 s after a round, even while the next was being written. And refused readings counted for the newest.

## Fix

It is forgotten only once the bridge has held nothing for 5 s. Only readings that are written count, and none from the future.

## Test

`bridge.TestBugABridgeThatHoldsMessagesKeepsItsLag` and `bridge.TestBugAReadingFromTheFutureHidesNoLag`.

## Cost

None.
