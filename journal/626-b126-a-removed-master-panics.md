# B126: a master that has been removed can panic as it stops

## How it showed

In the promise check with seed 84001, the leader was paused, removed and woken. Its etcd stopped, and the process died of a nil pointer in bbolt, under `Member.meetsRequirement`. That breaks P46.
The verdict missed it, since that fault lets the master end in any way. It was found in the master's log. Nothing was lost, and the process was about to exit anyway.

## Cause

etcd closes its database without waiting for the calls that read it. `Member.stop` ends those calls first. But a member that has been removed stops by itself, and then a call that has already passed `Member.gate` reads the closed database.

## Fix

etcd waits for the goroutines from `GoAttach` before it closes its database. `ports.serve` attaches one that ends the clients' calls, and waits for their handlers, once the member begins to stop for any reason.
Answers that are ready, such as the one to the member's own removal, still have a second to leave.

## Test

`etcd.TestBugAMemberThatStopsByItselfPanicsInACall` met the same panic in 20 runs of 20 without the fix, and passes 50 of 50 with it.
The fault was run again on real processes, once and with seed 84002. No log had a panic.

## Cost

A member that stops by itself closes its database a second later if a client has a call open, such as a watch. That wait used to follow the close.
