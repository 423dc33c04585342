# B219: Old offsets skipped most of a topic that was made again

## How it showed

An independent test of the bridges deleted and remade a topic while its bridge was behind. After a restart, 116,526 of the new topic's 160,000 messages were never written.

## Cause

Kafka keeps offsets by a topic's name. The bridge committed those of its held batches after the deletion, and they landed on the new topic.

## Fix

Each commit names the topic's ID in its metadata, and an offset with another ID is ignored. The bridge now makes its own commits, which it also needs for [its fence](2221-b221-a-woken-bridge.md).
A record in the cluster was considered. The metadata needs no rights, and changes atomically with the offset.

An independent test of the fix deleted one of two topics, and the look-up of their IDs failed for both. A topic that is gone no longer holds up the others.

## Test

`ingest.TestBugATopicThatIsMadeAgainOrGrowsIsReadWhole`.

## Cost

Some 40 bytes in each commit. Offsets of 0.1.0 have no ID and are believed, as are all at brokers before Kafka 2.8.
