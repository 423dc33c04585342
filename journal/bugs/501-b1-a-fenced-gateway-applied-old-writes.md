# B1: A fenced server's gateway applied writes that had timed out long ago

## How it showed

A server froze with `MutateRow` requests in its sockets. Their callers timed out, repeated them at another server and wrote newer values. The frozen server was fenced.
When it woke, its gateway passed the old requests on: up to 29 of 200 acknowledged writes were undone, and all 200 if the cancellations were lost.

## Cause

The gateway knew nothing of its server's lease, or of having stood still, and gRPC counts a timeout from the moment at which the request is read.

## Fix

A request can be in three places when the pause begins.

- **In a socket.** A goroutine beats every 25 ms (`admission/pauses.go`). A call that begins just after a gap of over 0.1 s is dated from the start of the gap, and its deadline counts from then.
- **In the gateway.** Just before each attempt, the client asks the call's permit. That is refused for good if an incarnation has ended since the call's date, or a pause of over a second has.
  It is refused for the moment while the lease is in doubt, and for 50 ms after any pause, in which the cancellations that lay behind the requests are read.
- **Between that check and the receiver.** The attempt's [terms](502-b2-abandoned-writes-landed-late.md) are fixed before the permit is asked. They run out after a second by the receiver's clock, and name the gateway's
  incarnation. Servers and masters follow the leases in etcd, and refuse an incarnation that has none.

The receiver's copy of the leases may lag, and its clock may stand still. An attempt of a fenced gateway is applied only if it also passes both, and the gateway's own check.

Closing every connection after a pause was the first idea. It cuts off reads, and on a busy machine it would do so often, so it could not be used for pauses as short as 0.1 s.

A server that is told to stop now lets its gateway finish its calls before it gives up its lease.

## Test

`e2e.TestBugAFencedServersGatewayAppliesWritesThatTimedOutLongAgo`; `e2e.TestBugAPausedGatewayAppliesDropsAndWritesThatWereGivenUp`, whose pauses do not end the lease;
`sim.TestTheReceiverRefusesWhatAFencedGatewayHasSent`.

## Cost

A gateway sends no change while its server has no lease, though it could reach the owners. Changes that it holds through the end of a lease or a pause of over a second get `ABORTED`, as do those that come in the next half second.
A server wakes 40 times a second more, and every server and master watches one more prefix in etcd. A server's stop may take the gateway's 2 s longer to end its lease. Speed: see B2.

What is left: a pause in which the process's clock stands still too, and which does not end the lease, cannot be seen. Nor can a delay before the gateway.

## Second review

The paused and the fenced gateway applied nothing. But a gateway on a starved machine raised two false alarms, which `e2e.TestAGatewayThatIsOftenPausedLosesNoWrite` showed.

- One that paused again within 50 ms, time after time, never settled, and refused every write until its deadline. A call now waits for that for at most eight beats. After those, a cancellation that came in a
  pause of under a second may be read too late, which is [B112](612-b112-a-cancelled-write-lands-over-another-clients.md).
- After a pause of over a second, callers that were still waiting got `ABORTED`, which not every stock client retries. `MutateRow` and `MutateRows` now get `UNAVAILABLE`, with `RetryInfo`.

A third reviewer reran the tests of the fenced, the paused and the often paused gateway, which pass. By reading, the limit of eight beats lifts neither the refusal after a lost lease nor that after a long pause.
