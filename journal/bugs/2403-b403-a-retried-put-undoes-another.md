# B403: a stock client's retry undoes a write that came between its attempts

## How it showed

A reading of the manual listed it as K20, with a second claim: that a write which is held up before the gateway may land after it was given up. That sentence was out of date since B40, and is gone.

## Cause

A put is applied, its answer is lost, somebody else writes the same cell and timestamp, and the client's library sends the put again. The call has not returned yet, so no write that was given up lands. But one call takes effect twice.

## Fix

None: it is a stated limit, after [an attempt to refute this argument](../1132-a-retried-put-is-a-new-write.md). Google's Go and Python clients send a retry with no token and no number. The gateway gets the same bytes as from a program that means to write that value again, and must apply those. Java's numbers its attempts, but names no call, so a retry whose first attempt was applied looks like one whose first was lost. To refuse both, as is done for sums (B375), would fail every put that is under way when a gateway dies. A timestamp of its own for each value avoids it, except against a delete.

A gateway could remember the writes whose connection broke before the answer was acknowledged, and refuse their like for a while. But the usual cause is its own death, after which nobody knows which answers went out.

## Test

`bigtable.TestARetriedPutIsANewWrite` asserts the outcome.

## Cost

None.
