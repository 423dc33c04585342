# B285: Expired readings stopped a bridge at every start

## How it showed

An independent test of the bridges sent 1,500 expired readings in a row. The bridge exited at each of six starts, and blamed the mapping.

## Cause

They counted towards `--max-bad`.

## Fix

Only messages that the mapping or a server refuses count. Empty ones, such as Kafka's tombstones, do not either.

## Test

`ingest.TestBugExpiredMessagesStopNoBridgeAndDoNotStay`.

## Cost

A wrong `--time-unit` that makes every reading seem old no longer stops a bridge. The alert for dead letters shows it.
