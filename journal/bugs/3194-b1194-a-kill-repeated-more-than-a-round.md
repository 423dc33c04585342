# B1194: a killed Kafka bridge repeated all since a server had stopped answering

## How it showed

The developers' notes stated it as the price of [overlapping rounds](../1321-bridges-and-imports-go-past-a-dead-server.md). It was never released.

## Cause

Later rounds were written while an earlier one held the offsets back.

## Fix

Rounds take turns again, and one that stalls is recorded: see [the design](../1721-a-bridge-ends-between-rounds.md).

## Test

`sim.TestBugABridgeThatStopsAmidARoundHasWrittenNoLaterOneAndRepeatsNothing`.

## Cost

One dead server holds a bridge up until its tablets are served again, as in cluster version 7. The messages wait with the broker.
