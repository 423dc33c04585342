# B610: a returning bridge puts back deleted retained readings

## How it showed

An independent test of the bridges' fixes killed a bridge in its first subscription. A standby made letters of the retained readings, a replay wrote them, and 39 were deleted. When the first bridge returned, all 39 were back. Before the fix of B584, 24 were.

## Cause

A first subscription's retained messages were written wherever the table lacked them. Only earlier subscriptions were looked for, but a later one gets the same messages, and may be ahead.

## Fix

They are only compared if any other session had the topic when the bridge last connected. One that the table lacks becomes a letter, or keeps the standby's.

## Test

`ingest.TestBugAReturningBridgesLeftoversPutBackNoReading`.

## Cost

If a standby has begun since, what is left of a first subscription that was cut off needs `replay --overwrite`. A bridge that stays connected is not covered (B611).
