# B1101: a Kafka that was put back from a copy had its new messages skipped

## How it showed

An independent check of the code against its dependencies put Kafka's folder back from a copy that lacked 1,000 messages, and published 1,500 new ones. 500 became rows, with no warning and a lag of zero. A bridge that ran throughout lost them too.

## Cause

The bridge believed its offset whenever the topic's ID matched, and left the rest to Kafka's leader epochs. A copy keeps the ID and gives the epoch out again.
Where the client saw a loss that it could not place, it read the partition again from its start, which could undo deletes.

## Fix

An offset has a checksum of the record before it, and the bridge exits unless the log bears it out: see [the design](../1720-a-kafka-offset-names-its-log.md). A partition is never read again unasked.

## Test

`ingest.TestBugAKafkaThatIsPutBackHasNoMessageSkipped`, `kafka.TestBugABridgeBeginsOnlyWhereKafkasLogBearsItOut` and the model `kafka.TestABridgeSkipsNothingWhateverBecomesOfKafkasLog`.

## Cost

A stored offset has up to 17 bytes more. A bridge fetches one batch of each partition when it takes it, and once or twice after each new connection.
A broker that loses the ends of both its log and the group's offsets now stops the bridge, since that looks like a copy.
