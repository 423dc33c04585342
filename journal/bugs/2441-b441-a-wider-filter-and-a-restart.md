# B441: A wider filter and a restart put retained readings back

## How it showed

An independent test of clients and connectors restarted a bridge with a wider filter during its backlog. All 20 deleted readings returned.

## Cause

The ID that marks a subscription's retained messages as repeats was known to one connection, and they waited behind the backlog.

## Fix

The record has the ID, with the filters that the session had before it.

## Test

`ingest.TestBugAWiderFilterPutsNothingBackAfterARestart`.

## Cost

A list of filters in the record for each widening.
