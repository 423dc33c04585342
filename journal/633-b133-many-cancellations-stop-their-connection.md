# B133: many cancellations stop their connection to a gateway

## How it showed

200 callers shared a connection, and each cancelled its increments of a busy row within 0.3 s and repeated them at once. No call on that connection succeeded for as long as they went on, not even a read.
With a connection for each of them, the row was served.

## Cause

The fix of [B109](609-b109-a-caller-with-a-token-queued-refusals.md) reads no further while 16 calls are unanswered. A cancelled call gets no answer, so the count is cleared only after 20 ms of quiet. That is 800 calls a second.
If more come, they queue in the socket, and so do the answers to the gateway's pings. Writes wait for those, so nothing is answered that would clear the count sooner.

## Fix

It is open. A prototype counted a call as answered when it ended with a cancelled context. The test below and those of B109 then passed 3 of 3 times. But a call might then be counted twice, or while its answer is still queued,
which would weaken the bound of B109. There was no time to attack that, so it was left out. The fix of B109 stays, since that bug let one caller take a gateway's memory.

## Test

`bigtable.TestBugManyCancellationsStopTheirConnection` is an expected failure. It failed 3 of 3 times, and passed 3 of 3 times without the limit of 16. A read on another connection succeeded each time.

## Cost

None.
