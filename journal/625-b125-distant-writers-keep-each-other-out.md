# B125: distant writers keep each other out of a row

## How it showed

In the simulation, eight clients wrote one row, eight writes at a time each, and their requests took 2 to 3.4 s to arrive. In five runs, 114 to 127 of 192 writes did not get through in 20 s. Without the check of
[B112](612-b112-a-cancelled-write-lands-over-another-clients.md) all did. With delays from 0.8 s, 198 of 2,137 failed. With delays from 0.5 s none failed, but a near writer waited for up to 5 s.

Since the fix of [B40](540-b40-a-drop-held-up-in-a-gateway.md#a-write-that-has-passed-its-last-ping), each caller of a gateway is such a client. Beside 16 callers that were 0.3 s away, a near write of their row took up to 4.2 s, where it had taken 9 ms.
At 0.15 s it took 1.3 s. No write failed.

## Cause

The fix of B112 gives a refused write a place, for which later writes wait. A write waits for 0.4 s at most, and its attempt may run out meanwhile. It then loses its own place, and begins again at the back.
A place also yields after 10 s, so a writer that is further away than that does not get into a row that others keep writing.

## Fix

None. B112 lost writes, so its fix stays. These were tried on the same load, with delays from 0.8 s unless said otherwise:

- A write that has waited in vain keeps its place, or is given one. It then holds up those behind it for another round trip. With four clients, 54 of 267 writes failed, where none had.
- A write that has a place waits until its attempt runs out: 177 of 2,261 failed.
- Both: 423 of 2,459 failed, and 9 of a near writer's 22.
- Every write waits until its attempt runs out: 58 of 2,688 failed, and 733 of 1,885 with delays from 2 s. It also keeps the room that writes to other rows need.

## Test

`sim.TestBugDistantWritersKeepEachOtherOutOfARow` and `bigtable.TestBugDistantCallersOfAGatewayHoldUpANearWriterOfTheirRow` are expected failures.

## Cost

None.

## Second review

There is no fix to review.
