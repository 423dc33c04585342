# B416: Wholly other filters stranded the queued messages

## How it showed

The fix of B222 recorded it as left.

## Cause

Only a session with the same address and overlapping filters was taken for the bridge's earlier one.

## Fix

A bridge without `--client-id` begins no session while any other of the table has no bridge, apart from the other shares of its `--share`. The conditions on mapping, address and filters are gone.
A first fix had only loosened them, since a change of both filters and key looks just like a further bridge. But that is a reason to ask, and the refusal names the `--client-id` for either meaning.

## Test

`ingest.TestBugWhollyOtherTopicsLeaveNoQueueBehind`. The second bridge of `ingest.TestMQTTBridgesNeedNotAgree` now has a `--client-id`.

## Cost

A further bridge's first start takes up to 4 s, and needs a `--client-id` if another is stopped.
