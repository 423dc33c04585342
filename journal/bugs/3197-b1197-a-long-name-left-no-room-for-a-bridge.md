# B1197: a table with a name of 115 characters or more could have no bridge

## How it showed

An independent test of the bridges gave a table a name of 120 characters. Its Kafka bridge had worked with cluster version 6.

## Cause

`TABLE.kafka-offsets` was longer than a name may be, and so was `TABLE.mqtt-sessions`.

## Fix

A companion's suffix does not count towards the 128 characters.

## Test

`ingest.TestBugATableWithTheLongestNameCanHaveBridges`.

## Cost

None. Such a bridge still needs `--dead-letters`, since the default name is too long.
