# B126: a master that has been removed can panic as it stops

## How it showed

In the promise check with seed 84001, the leader was paused, removed and woken. Its etcd stopped, and the process died of a nil pointer in bbolt, under `Member.meetsRequirement`. That breaks P46.
The verdict missed it, since that fault lets the master end in any way. It was found in the master's log. Nothing was lost, and the process was about to exit anyway.

## Cause

etcd closes its database without waiting for the calls that read it. `Member.stop` ends those calls first. But a member that has been removed stops by itself, and then a call that has already passed `Member.gate` reads the closed database.

## Fix

None yet.

## Test

`etcd.TestBugAMemberThatStopsByItselfPanicsInACall` is an expected failure. It met the same panic in 20 runs of 20.

## Cost

None yet.
