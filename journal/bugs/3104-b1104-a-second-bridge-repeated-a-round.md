# B1104: starting a second Kafka bridge brought dropped rows back

## How it showed

An independent test of the clients started a second bridge beside one whose token had a limit. 3,762 of 5,810 dropped rows came back.

## Cause

A partition was handed over after 5 s, finished or not. Under a limit a round took minutes.

## Fix

A partition is handed over between two rounds, for which the bridge waits up to 45 s. Under a token's limit a round takes a second: see [the design](../1721-a-bridge-ends-between-rounds.md).

## Test

`sim.TestBugAPartitionIsHandedOverBetweenTwoRounds` and `ingest.TestBugBridgesWithALimitedTokenStopAndShareBetweenRounds`. The first script waited for ten seconds' worth of uncommitted rows, which no longer happens.

## Cost

While the cluster is down, a rebalance takes 45 s and not 5.
