# B412: A namesake's filters hid retained messages

## How it showed

An independent test of clients and connectors gave bridges at two brokers one `--client-id`, and added a filter to each in turn. The second dropped 100 retained readings.

## Cause

The record had one list of granted filters for a name, so the second took them for repeats.

## Fix

There is a list for each epoch.

## Test

`ingest.TestBugANamesakesFiltersHideNoRetainedMessage`.

## Cost

The record's field `granted` is now `granted_in`. Epochs go by address, so brokers that are both `localhost` still share one.
