# B327: A bridge wrote to a later table of its table's name

## How it showed

An independent test of the connectors dropped an idle bridge's table and made another of that name. The bridge wrote its next messages there.

## Cause

It knew its table only by name.

## Fix

A bridge or replay ties its writes to the table's ID, as an import does.

## Test

`ingest.TestBugABridgeWritesToNoLaterTableOfTheSameName`.

## Cost

None. An idle bridge still exits only at its next message.
