# B402: an often paused gateway was thought to apply writes that were given up

## How it showed

It never did. [B1's entry](501-b1-a-fenced-gateway-applied-old-writes.md) left it as a doubt, listed as K19: after eight beats a call no longer waits for the gateway to settle, so its cancellation might be read too late.

## Cause

None any more. Since B40 and B112 a write is sent only as of a ping that its caller has answered. A cancellation comes before that answer on the connection, and the owner refuses a write whose row has been written since the ping. Neither rests on the gateway's seeing its pauses.

## Fix

None was needed.

## Test

`e2e.TestAGatewayThatIsOftenPausedUndoesNoLaterWrite`: the gateway runs for 35 ms in every 185, while sixty callers give up at different moments, half of them unheard. A pause that stops the clock too is to the gateway a delay in the network, which `bigtable.TestNoKindOfWriteIsAppliedIfItWasGivenUpBeforeItReachedAGateway` covers.

## Cost

None.
