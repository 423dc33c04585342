# B1102: two mappings shared the partitions of a named group

## How it showed

An independent test of the manual gave two bridges of one table the same `--group` and different families. Each family got 500 of 1,000 messages, and all were committed.

## Cause

In a named group the client ID had the table and not the mapping, so the second bridge saw no rival. One that named the default group did not look at the mappings of its other members either.

## Fix

Every client ID has the mapping, and one comparison serves both kinds of group. A bridge waits for that look before it starts, and asks again if Kafka does not answer.

## Test

`ingest.TestBugBridgesWithOtherMappingsShareNoNamedGroup`.

## Cost

To change a mapping, stop all the group's bridges first. A named group's bridge starts only once it has joined. A Kafka quota for its client ID must name the new one.
