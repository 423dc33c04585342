# B464: a segment that only two nodes can know of is lost

## How it showed

It is what [B391](2391-b391-two-nodes-knew-of-a-segment.md) left, and the simulation shows it. Of three nodes one is down, and a log rolls. At a power cut one holder and etcd go back to before the roll, and the other holder stays away.

## Cause

No disk in sight has heard of the segment.

## Fix

**Given up,** for B391's reason: the same bytes are left if there was no roll, and then the cluster must serve.
B460 was ended by waiting. Here no folder is unconfirmed, so that would mean waiting after every power cut at which one machine of three stays off, which is the fault that three machines are for.

## Test

`sim.TestBugASegmentThatOnlyTwoNodesCanKnowOfIsLost` is expected to fail.

## Cost

None.
