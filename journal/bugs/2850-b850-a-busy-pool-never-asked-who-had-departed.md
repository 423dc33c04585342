# B850: a busy pool never asked who had departed

## How it showed

By reading, before any release. A pool that had had some call open to a server for 15 s did not break off its calls when that server was evicted. So it was on every busy link, and there calls ended only by their own timeouts.

## Cause

A pool stops asking about a call that has waited for 15 s, which is long by nature. It counted those from when the address was first awaited, and not from when it was last heard.

## Fix

It counts from the later of the two.

## Test

`client.TestCallsEndOnceTheirServerIsBothSilentAndDeparted`, which hangs without the fix.

## Cost

None.
