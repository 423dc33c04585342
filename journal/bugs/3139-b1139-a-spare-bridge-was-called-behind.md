# B1139: a spare Kafka bridge was said to be behind

## How it showed

An independent test of the manual ran two bridges on one partition. `TernIngestBehind` fired for the idle one.

## Cause

The alert set the whole group's lag against one bridge's writes.

## Fix

It goes by `tern_ingest_stalled_messages`, which counts the messages of partitions whose offsets do not move. A count of the bridge's partitions would have missed one that has only idle partitions.

## Test

The spare bridge in `deploy/alerts_test.yml`.

## Cost

The alert rules must be loaded again. If one partition is stuck, the alert fires for all the group's bridges.
