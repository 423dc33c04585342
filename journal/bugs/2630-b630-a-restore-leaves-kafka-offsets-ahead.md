# B630: after a restore or a failover a Kafka bridge skips readings, or brings erased ones back

## How it showed

A new user followed the runbook for a lost site. With `--group`, 1,000 of 3,000 messages never reached the new cluster. Without, all 100 readings of an erased device came back.

## Cause

The offsets were only in Kafka. A named group's stayed ahead of the restored rows. The default group's name has the cluster's ID, so after a failover it had none.

## Fix

[Offsets are kept with the table](../1110-kafka-offsets-are-kept-with-the-table.md), and every copy has those from just before it.

## Test

`ingest.TestBugABridgeOfARestoredTableGoesOnWhereTheCopyEnds` and `sim.TestEveryCopyHasKafkaOffsetsNoLaterThanItsRows`.

## Cost

One more table for each that has a Kafka bridge, and one read of it before each backup and point.
