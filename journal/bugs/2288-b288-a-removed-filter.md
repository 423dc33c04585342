# B288: A filter that was removed still wrote rows

## How it showed

An independent test of the bridges restarted a bridge without one of its filters. Messages under that went on being written, and then stopped the bridge.

## Cause

The session kept the subscription, and the bridge took messages that matched no filter.

## Fix

The record has a session's former filters, and the bridge unsubscribes from them. A message that matches no filter is set aside, since it may have been confirmed while the filter was wanted.

## Test

`ingest.TestBugChangedTopicsLeaveNoQueueAndNoFilterBehind`.

## Cost

A filter that was removed under 0.1.0 is not in the record. Its messages are set aside until the bridge has been started once with it.
