# B1195: an outage of Kafka made a running bridge bring erased rows back

## How it showed

An independent test of the bridges froze, killed or restarted the broker for 20 s amid a backlog, and dropped the table's rows meanwhile. About half came back.

## Cause

Offsets are stored behind the fence, which needs Kafka. The bridge's session ran out, and it took its partitions again from the old offsets.

## Fix

A round that stalls for 2 s is recorded with no fence, and the next tenure leaves its written rows alone: see [the design](../1721-a-bridge-ends-between-rounds.md).

## Test

`sim.TestBugABridgeThatLosesItsPartitionAmidARoundRepeatsNothing`.

## Cost

One more row for each partition in `TABLE.kafka-offsets`, which is read and written when a tenure begins. It takes about 5 bytes for each message of a partial round.
