# B109: A caller with a token made the gateway queue refusals without a bound on their bytes

## How it showed
After one call with a good token, a connection sent bad calls and read nothing. gRPC queued a refusal of up to 200 KiB for each, and would take 10,000.

## Cause
The meter of B19 ends with the first good token. The gateway's budgets count only calls that are with a handler, and gRPC refuses many by itself.

## Fix
`throttle` counts, on the wire, the calls that a connection has begun and the answers that have been written. While 16 are neither running nor answered, gRPC is not given the next.
A cancelled call may get no answer, so the count is cleared when gRPC's queue is seen to be empty. Connections whose writes are blocked owe their count to a budget of 512,
and are cut off when that is overdrawn. Calls that were withheld keep their age, as after a pause.

## Test
`TestBugCallerWithATokenQueuesRefusals`, `TestACallerWithATokenWhoDoesNotReadIsNotReadFrom` and `TestCallersWhoLeaveTooManyRefusalsUnreadAreCutOff`. `TestCancelledCallsDoNotStopAConnection` tests the opposite.

## Cost
A burst of calls on one connection is read 16 at a time, as their handlers begin. Sixteen cancellations with no answer between them hold the next call up for 20 ms.
A connection has about 0.4 s before it can be cut off, so many that flood at once can hold 3 MiB each for that long.

## Second review

Without the budget, `TestCallersWhoLeaveTooManyRefusalsUnreadAreCutOff` fails. Bursts of 900 writes on a connection get through (`TestWritesThatWaitForRoomKeepNoReadOut`).
That a withheld write cannot outrun its cancellation was checked by reading only: the answer to the ping that it waits for (B40) comes behind both.
