# B582: an upgraded Kafka bridge refuses sound offsets

## How it showed

An independent test of the gateways' fixes upgraded a bridge that had written all. It exited if a row had a newer reading from another partition, or a partition had only a bad message.

## Cause

The check that fixed B425 allowed neither for superseded readings nor for letters. It also took any failure of the broker for a verdict on the offset.

## Fix

A cell that newer versions have pushed out counts neither for nor against the offset. A bad message's letter counts for it, since its key names the message's place and content.
To let superseded messages count for it would bring B425 back: a new topic's last 100 may be superseded, and an earlier one not. So if they prove nothing, the whole partition up to the offset is compared, column by column.
A failure of the broker that may pass makes the bridge join its group again.

**Most of that is undone, and the bug is open.** The letter's evidence caused a loss (B608), and the whole comparison a stall (B609). It stays fixed for an offset with at most 1,000 messages before it, and for a broker's failure.
A longer partition has no cheap proof: superseded, bad and expired messages leave the table as it would be had they never been written.

## Test

`ingest.TestBugOnlyStoredCellsProveAnOffset` ends in the expected failure. These show what is fixed:
`ingest.TestBugAnOffsetCountsThoughItsMessagesAreSupersededOrBad` and `kafka.TestBugABrokersFailureSaysNothingAgainstAnOffset`.

## Cost

A short partition is read once more at the first start.
`--trust-offsets` is still needed for a long one, if the table has another value at a message's very time, or if a letter that is needed is gone.
