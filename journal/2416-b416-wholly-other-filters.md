# B416: Wholly other filters stranded the queued messages

## How it showed

The fix of B222 recorded it as left.

## Cause

Only a session with the same address and overlapping filters was taken for the bridge's earlier one.

## Fix

Either is now enough, with the same mapping.
A change of both filters and key cannot be refused: it is the very same two commands as in `ingest.TestMQTTBridgesNeedNotAgree`, where both bridges are meant to stay. The queue waits at the broker, and the warning names its session.

## Test

`ingest.TestBugWhollyOtherTopicsLeaveNoQueueBehind`.

## Cost

A further bridge's first start takes 4 s, and needs a `--client-id` if another is stopped.
