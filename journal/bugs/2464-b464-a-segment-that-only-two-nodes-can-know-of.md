# B464: a segment that only two nodes can know of is lost

## How it showed

It is what [B391](2391-b391-two-nodes-knew-of-a-segment.md) left, and the simulation shows it. Of three nodes one is down, and a log rolls. At a power cut one holder and etcd go back to before the roll, and the other holder stays away.

## Cause

No disk in sight has heard of the segment.

## Fix

**Given up,** for B391's reason: the same bytes are left if there was no roll, and then the cluster must serve.
B460 was ended by waiting. Here no folder is unconfirmed, so that would mean waiting after every power cut at which one machine of three stays off, which is the fault that three machines are for.

It is a stated limit: see [1153](../1153-no-wait-for-every-machine.md). The write is kept and reported when the absent node returns. The node has seen later records than the masters have, so it objects, and nothing is deleted until `tern confirm-recovery`.

## Test

`sim.TestASegmentThatOnlyAnAbsentNodeKnowsOfIsKeptAndReported` asserts that.

## Cost

None.
