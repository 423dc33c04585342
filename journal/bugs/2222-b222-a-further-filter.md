# B222: A further filter stranded the queued messages

## How it showed

An independent test of the bridges restarted an MQTT bridge with one more `--topic`. None of the 500 messages that had been queued was written.

## Cause

The default name of a session depends on its filters, so the bridge began a new one.

## Fix

The record has each session's filters. A bridge does not begin a session under a default name if one with other, overlapping filters has no bridge. It names the `--client-id` to give.
Taking that session over unasked was the first idea. But its bridge may only be restarting, and each would then remove the other's filters.

## Test

`ingest.TestBugChangedTopicsLeaveNoQueueAndNoFilterBehind`.

## Cost

Such a start takes 4 s, to see whether the other bridge runs. A change to wholly other filters, or of the key, name or broker's address too, looks like a further bridge, and only warns. A session that only 0.1.0 has used is not in the record.
