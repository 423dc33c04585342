# B988: starved nodes lost their leases

## How it showed

It is what [B920](2920-b920-a-hanging-disk-under-etcd-ended-every-lease.md) left. On starved cores healthy servers were fenced, and all were if a lone master or its disk stood still for 5 s.

## Cause

etcd counts a lease by its leader's clock, whether or not that leader can answer. A node called each renewal off after a second, and began the next only after the last had ended.
And a starved server counted its own pauses towards the 15 s after which it takes its log to be cut off.

## Fix

[1530](../1530-a-lease-runs-while-etcd-answers.md).

## Test

`embedded.TestALeaseDoesNotRunWhileTheLeaderCannotAnswer` and `embedded.TestOnlyTimeInWhichTheLeaderAnsweredCountsAgainstALease`.
The log's part has none: a fake clock makes no timer late.

## Cost

While etcd's leader is starved, the lease of a node that has indeed failed lasts longer too.
