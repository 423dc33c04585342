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

Small writes of one row are fixed. Since attempts [lapse](623-b123-a-cancelled-drop-returns-late.md#long-attempts-lapse-unless-they-are-confirmed), a long one no longer makes a cancelled call wait. That allows three changes:

- A write that would wait in vain is given a place at once. The attempt that takes it lasts 10 s longer, and waits that long for those ahead. No later write gets before it, so it waits for about one round trip of the slowest.
- Attempts over a link whose small calls take over a second are long enough from the first. They used to run out twice before they were.
- A reading that took over a second is taken again at once, which tells such a link from a stall.

What may be applied is decided as before.

**What is left.** A write of several rows or over 16 KiB waits 0.4 s as before, since it would hold up other rows or keep room. So does any write while its server keeps 128 places.
A near writer still waits for a distant one's round trip, or for its place to lapse if it gives up. A place still yields after 10 s.

Before that, these were tried on the same load, with delays from 0.8 s unless said otherwise:

- A write that has waited in vain keeps its place, or is given one. It then holds up those behind it for another round trip. With four clients, 54 of 267 writes failed, where none had.
- A write that has a place waits until its attempt runs out: 177 of 2,261 failed.
- Both: 423 of 2,459 failed, and 9 of a near writer's 22.
- Every write waits until its attempt runs out: 58 of 2,688 failed, and 733 of 1,885 with delays from 2 s. It also keeps the room that writes to other rows need.

## Test

`sim.TestBugDistantWritersKeepEachOtherOutOfARow`. `sim.TestANearWriterOfADistantCrowdsRowWaitsOneRoundTrip` is for the opposite: without the fix it failed in only one run of five.
`bigtable.TestBugDistantCallersOfAGatewayHoldUpANearWriterOfTheirRow` is still an expected failure. Its callers' round trips take 0.7 s. In four runs a near write took up to 0.71 s, except for one of 1.3 to 1.6 s in three of them.

## Cost

Terms have the new field *patient*. A write that waits for distant ones is sent twice, and stays at its server for up to 10 s. If it is cancelled while that is silent, it returns after 1.75 s and not 1 s. Speed: not measured.
