# B582: an upgraded Kafka bridge refuses sound offsets

## How it showed

An independent test of the gateways' fixes upgraded a bridge that had written all. It exited if a row had a newer reading from another partition, or a partition had only a bad message.

## Cause

The check that fixed B425 allowed neither for superseded readings nor for letters. It also took any failure of the broker for a verdict on the offset.

## Fix

The first fix let a bad message's letter count for the offset, which caused a loss (B608), and compared whole partitions, which caused a stall (B609).
There is no cheap proof: superseded, bad and expired messages leave the table as it would be had they never been written.

So the comparison is deleted, now that [offsets are kept with the table](../1110-kafka-offsets-are-kept-with-the-table.md). An offset that names the topic's ID is taken over with no comparison.
An offset that names none always needs `--trust-offsets` once, which is a step of the upgrade from 0.1.0.

## Test

`ingest.TestBugAnUpgradeTakesOverTheOffsetsInKafkaOnce` and `kafka.TestWhereABridgeBeginsInSpecialCases`.

## Cost

That flag, for those who upgrade straight from 0.1.0.
