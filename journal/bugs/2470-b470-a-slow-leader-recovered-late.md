# B470: a slow leader recovered late

## How it showed

An independent test of the fix of B356 delayed all that the leader sends by 0.95 s, and killed the server with the catalog. A table was unserved for 75 s or more.

## Cause

The slow leader kept its lease. A fence and two recoveries are dozens of calls in turn.

## Fix

`partition.WatchLatency`. After five reads of etcd in a row that take over 0.1 s, the leader asks the other masters to time one. It resigns if one is four times as fast, and reaches as much. The case is now served after 30 s.
A master of 0.1.0 does not know the call, and so is no reason to resign.

## Test

`sim.TestBugASlowLeaderRecoversLate`, which failed without the fix, and `TestASlowLeaderStaysIfNoMasterWouldDoBetter`. The tests of B355 and B356 now also run with no standby.

## Cost

The leader reads one more key about every second.
