# B413: A namesake at another broker ended a bridge whose broker was down

## How it showed

The fix of B224 recorded it as left.

## Cause

Only an answer to a ping could show that a new holder was no successor.

## Fix

If the holder has another address and epoch, the bridge ends the tenure of the messages in hand, as for a Kafka partition, and connects again. That is safe even if the holder is a successor.

## Test

`ingest.TestBugABridgeWhoseBrokerIsDownOutlastsANamesakeAtAnother`.

## Cost

Those messages are delivered again. With one address for both brokers, the bridge still exits.
