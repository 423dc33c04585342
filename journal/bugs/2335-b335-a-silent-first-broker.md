# B335: A Kafka bridge could not start while its first broker was frozen

## How it showed

An independent test of the connectors froze the first of three brokers. A bridge that started then exited after 15 s, though the others served.

## Cause

It asked the brokers in order, and the first used up all the time.

## Fix

It asks them side by side.

## Test

`ingest.TestBugABridgeStartsThoughItsFirstBrokerIsSilent`.

## Cost

A connection to each broker of `--brokers` at the start. The first message may still wait 10 s for the silent one.
