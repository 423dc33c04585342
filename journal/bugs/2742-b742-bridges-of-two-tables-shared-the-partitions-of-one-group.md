# B742: bridges of two tables shared the partitions of one group

## How it showed

A table was restored beside its source, and bridged with the same `--group`, as the manual suggested. Each table then got only some partitions, and no bridge said so.

## Cause

Only the members of a default group looked for rivals.

## Fix

The client ID of a chosen group's member names its cluster and table. A new member exits if another table's reads one of its topics. It first waits 6 s, since the bridge of a dropped table now exits even if no message comes.

## Test

`ingest.TestBugBridgesOfTwoTablesShareNoTopicInOneGroup`.

## Cost

A Kafka quota for the client ID `tern` no longer applies. After a failover, the old site's bridges must be stopped if the new ones have the same `--group`.
