# B1142: an empty partition stopped Kafka's tool from moving the group

## How it showed

An independent check of the code against its dependencies ran `kafka-consumer-groups.sh --reset-offsets --all-topics --shift-by -10`. It refused, since one partition had no offset.

## Cause

The bridge committed -1 for a partition's start. Kafka's tool lists such a partition, and then needs an offset for it.

## Fix

A tenure begins at the partition's real first offset. Only one that has no leader for 5 s still gets -1, until its first message or the next start.

## Test

`ingest.TestBugAnEmptyPartitionGetsARealOffset`.

## Cost

None.
