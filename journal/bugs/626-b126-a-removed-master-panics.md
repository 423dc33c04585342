# B126: a master that has been removed can panic as it stops

## How it showed

In the promise check with seed 84001, the leader was paused, removed and woken. Its etcd stopped, and the process died of a nil pointer in bbolt, under `Member.meetsRequirement`. That breaks P46.
The verdict missed it, since that fault lets the master end in any way. It was found in the master's log. The check now reads every log for panics (`TestCrashes` in e2e/promises). Nothing was lost, and the process was about to exit anyway.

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

## Second review

No deadlock was found. A member was stopped in four ways: by `Close`, by itself, by both at once, and by its removal from a cluster of three. Each was tried once when idle, once with a connection that sent nothing, and once under load.
The load was puts, reads, leases, compactions, a watch, a call without its request, and a snapshot that nobody read. It was run ten more times in each way under the race detector, with no hang, panic or race. That test was not kept.

- An ordinary `Close` took at most 0.2 s, idle or under load.
- A removed member under load stopped after 1 s and was closed after 2 s. Without the fix those were 0 s and 1 s, so its exit can take a second longer.
- A connection that sends nothing holds up `Close` for the 10 s that a handshake may take, with or without the fix. It now holds up `Stopped` as well, so a removed master learns that much later that its etcd has gone.
- Without the fix, and under the race detector, the removal under load hung for 25 s in 14 runs of 15. A stack showed it waiting to close the database. With the fix it never hung.
- In six of those ten removals, the member answered the call that removed it with "server stopped".

The fix's own test passed 50 of 50 times, and 50 of 50 with `-race`. TLS, and calls made inside the process, were not tried.

The check's reading of logs was tried on the output of real crashes: a nil pointer, panics with no text and with two lines, one among busy loggers, a stack overflow, a fatal unlock, SIGABRT and SIGSEGV. It found each,
and nothing in the 13 logs of a run without a crash. It misses a panic that follows half a line, and one that an HTTP server recovers from.
