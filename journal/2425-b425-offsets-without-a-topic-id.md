# B425: An offset that names no topic is believed

## How it showed

The fix of B219 recorded it as left.

## Cause

Kafka keeps an offset by the topic's name, and those of 0.1.0 have no ID.

## Fix

None is possible for 0.1.0's offsets. In one history a bridge read two messages of this topic, and committed 2. In another it read two of an earlier topic, and its commit landed late.
The broker holds the same in both, and so does the table if a user has deleted the two rows. To read from the start would put those back.
One proposal was to read up to such an offset and only compare, leaving letters. But an offset that an operator has moved has no ID either, so no batch could then be skipped (B477).
Each upgraded bridge would also read its topic's whole retention before its first new message.
Before Kafka 2.8, a commit could carry a digest of its last message in place of the ID. That has not been tried.

## Test

`ingest.TestBugAnOffsetThatNamesNoTopicIsBelieved`, which is expected to fail.

## Cost

None.
