# B631: a killed Kafka bridge undoes a delete

## How it showed

A bridge wrote a message and was killed. The row was deleted, and the next bridge wrote it again.

## Cause

Offsets were committed once a second.

## Fix

Each round commits its offsets before its messages count as written. The round under way at a kill is still repeated: [the entry](../1110-kafka-offsets-are-kept-with-the-table.md#what-is-left) says why.

## Test

`ingest.TestBugAKilledBridgeRepeatsNoRoundThatItHasFinished`.

## Cost

One small write at the end of each round. Its effect on a bridge's rate has not been measured.
