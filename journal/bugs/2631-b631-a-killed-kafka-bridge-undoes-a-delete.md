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

One small write at the end of each round. On four cores of a busy machine, `BenchmarkKafkaBacklog` took a million readings at 126,000 to 133,000 a second before (3 runs).
Afterwards it took 119,000 to 134,000 with one partition, and 88,000 to 136,000 with twelve (7 runs, median 117,000). Only the first two of those alternated with the old program's, so the noise is not separated from the cost.
