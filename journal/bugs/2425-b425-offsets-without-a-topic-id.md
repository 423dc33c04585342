# B425: An offset that names no topic is believed

## How it showed

The fix of B219 recorded it as left.

## Cause

Kafka keeps an offset by the topic's name, and those of 0.1.0 have no ID.

## Fix

The offsets of 0.1.0 have a member's ID for metadata, and an operator's have none. So the two can be told apart, which an earlier attempt had missed, and a batch can still be skipped (B477).
For the first kind, the bridge reads the 100 messages before the offset and looks for them in the table. If they are there, it commits the offset again with the topic's ID.
If not, either the topic is another or the rows were changed. To read from the start would undo those changes, so it exits and names both ways on.

A broker without topic IDs is refused unless the bridge has `--trust-offsets`. A digest in each commit would not help there: a running bridge would still miss a topic that is made again and outgrows its offset.

## Test

`ingest.TestBugAnOffsetThatNamesNoTopicCountsOnlyIfTheTableBearsItOut` and `kafka.TestBugABrokerWithoutTopicIDsIsRefused`. The first replaces `TestBugAnOffsetThatNamesNoTopicIsBelieved`, whose offset had no metadata, unlike those of 0.1.0.

## Cost

One start with `--trust-offsets` after an upgrade, if the token may not read or the last rows were changed. A new topic whose 100 messages before the offset are all in the table passes for the old one.
