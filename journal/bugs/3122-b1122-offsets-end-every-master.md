# B1122: a token that may write one table ends every master

## How it showed

An independent test of the operator's tools wrote 10,000 offsets with topics of 256 KiB, by a token that could write only one table of 50 MiB. They compress to 2.8 MiB.
At the next off-site point the leader ran out of its 2 GiB, and so did each next leader.

## Cause

The leader kept every row of `TABLE.kafka-offsets`, and compared them with the limit afterwards. A replica's follower did the same with its source's.

## Fix

`Client.OffsetsToCopy` is the one way in which a copy reads them. It stops as soon as what it holds cannot fit into 640 KiB. That alone would leave 32 reads at once of cells of 100 MiB,
so its filter has the table server empty any value of over 2,000 bytes. An empty value is no offset, and the copy has none. All the offsets in one point are [bounded](../1730-room-for-offsets.md) too.

The first attempt put the bound into `Client.Offsets`. Bridges use that too, and one with over 10,000 partitions would have stopped.

## Test

`client.TestBugOffsetsAreAllHeldBeforeTheyAreMeasured` and `sim.TestBugACopyReadsOffsetsOfAnySize`.

## Cost

The server matches a pattern against each offset. A group's name of over about 1,500 bytes costs its table's copies their offsets. A bridge still reads its own table's offsets without a bound.
