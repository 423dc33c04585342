# B1135: a standby that was retired long ago stopped the only MQTT bridge after the upgrade

## How it showed

An independent test of the upgrade retired a standby as the manual of cluster version 6 allowed: at the broker, and not in the record. The new bridge refused to run beside it.

## Cause

Every session in the record counted as a rival.

## Fix

At its start a bridge asks its broker for each rival from that version which no later bridge has used, and passes over one that is gone.
To pass over all that have stopped would abandon what is queued for them, and the operator could not choose which to keep.

## Test

`ingest.TestOfTheTwoSessionsOfAnEarlierVersionOneGoesOnAndLosesNothing`.

## Cost

One more connection at each start, until the entry is deleted. A broker that refuses the rival's client ID leaves the refusal as it was.
