# B1190: a loss did not stop the first bridge of an upgraded table

## How it showed

[The check of Kafka's offsets](../1210-the-check-of-kafkas-offsets.md) found it by reading, and left it. A loss that was accepted between an upgrade from cluster version 6 and the bridge's first run was skipped in silence.

## Cause

A loss marked only tables that had offsets in Tern. The bridges of an upgraded table have left no trace there.

## Fix

A loss also marks every table from before cluster version 7. The bridge already refused Kafka's offset for a marked table.

## Test

`registry.TestBugALossMarksAnUpgradedTableWhoseBridgeHasYetToRun`, with the row "and no offset taken over" of `kafka.TestWhereABridgeBeginsInSpecialCases`. No real loss was run.

## Cost

One transaction for each such table when a loss is accepted.
