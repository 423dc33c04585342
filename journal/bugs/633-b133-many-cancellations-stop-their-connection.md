# B133: many cancellations stop their connection to a gateway

## How it showed

200 callers shared a connection, and each cancelled its increments of a busy row within 0.3 s and repeated them at once. No call on that connection succeeded for as long as they went on, not even a read.
With a connection for each of them, the row was served.

## Cause

The fix of [B109](609-b109-a-caller-with-a-token-queued-refusals.md) reads no further while 16 calls are unanswered. A cancelled call gets no answer, so the count is cleared only after 20 ms of quiet. That is 800 calls a second.
If more come, they queue in the socket, and so do the answers to the gateway's pings. Writes wait for those, so nothing is answered that would clear the count sooner.

## Fix

The gateway no longer waits for quiet. If it has to withhold a call within a second of a cancellation, it gives gRPC a frame that is answered from the end of gRPC's queue: a window of zero for the cancelled call.
The answer is a reset of that call. When that has been written the queue is empty, and the count is cleared by the rule that B109 already had.

This does not weaken B109. Nothing is cleared unless a write to the caller completes, and any caller could have sent that frame itself. There is at most one probe for each write.

A prototype counted a call as answered when it ended with a cancelled context. But a call might then be counted twice, or while its answer is still queued, so it was left out.

## Test

`bigtable.TestBugManyCancellationsStopTheirConnection` is no longer an expected failure. Under the race detector it has a tenth of the callers: with all 400, it ran out of processor time in 4 of 6 runs even with no limit of 16.
`admission.TestBugCancelledCallsAreReadSlowly` has a fake clock, and fails without the fix with or without the detector. The tests of B109 are unchanged.

In one run, the gRPC of Google's Python client cancelled 12,352 calls in 6 s on one connection to `tern up`. All 244 other calls on it succeeded, the slowest in 0.27 s.
A review tried the gRPC of the Java and Node clients, with about 1,200 cancellations a second, on a crowded machine. Both ignored the resets, and no other call failed. With a1a94e4, a Java write on that connection took 15 s.
Now the slowest took 3.6 s while the JVM warmed up (5.4 s with no limit of 16), and no read after that took 0.4 s. Node's slowest took 1.4 s (0.9 s with no limit).
At 3,000 a second the Java client's calls stalled with or without the limit, while it used three of its four cores.

With 40 callers the first test cannot show the bug, so under the race detector only the second does. Without the detector the first is unchanged.

## Cost

A caller that cancels calls may get a reset of a call that it has already cancelled, which HTTP/2 requires it to ignore. Speed: not measured.
