# B123: a drop of rows that was cancelled returned up to 10 s late

## How it showed

The promise check, with seed 81003, found calls of `DropRows` that had not returned 2 s after their contexts had ended, which breaks P21. They came during cuts, power cuts and faults of the storage nodes.
In the simulation, a drop that was cancelled while its leader was frozen returned 5 s late. One with a deadline returned in time.

## Cause

It was the price of [B111](611-b111-a-drop-that-was-given-up-takes-a-later-write.md)'s fix. A drop of unknown outcome returns only once it has been called off or its orders have run out.
With no deadline they ran for 10 s, and calling off needs the leader and the tablets' servers.

## Fix

The limit is a second, and the sender renews it ten times a second for as long as it waits (`renew-terms`). The master renews its orders in turn (`control.renew`). So a slow or huge drop is still one call,
and ends within a second of its sender's last word. A gateway renews only after its caller has answered a ping. The sender notes the new end before it sends a renewal, and waits that out.

A short limit alone would have had to double for a slow drop, and the wait with it. Now it doubles only from the second attempt in a row whose renewals came too late, so that a drop still ends over a very slow link.

A cancelled write waits too (B112), and after one pause of its server it returned 2.9 s late, since attempts there then lasted 3 s. The first step is now to 1.75 s.

**What is left.** After attempts have run out twice (narrowed [below](#stalls-that-are-over)), or if the write is very large, a cancelled call can still return over 2 s late. Over a link that takes 3 s, an attempt must last 3 s to land at all,
and if the node then falls silent, the call cannot both return sooner and be sure that its write lands no later.
Since the fix of B112, a server of this version would keep such a write off later writes. But it could still appear after a read had missed it, so the call waits as before.

## Test

`sim.TestBugADropOfRowsOutlastsItsContext`, `sim.TestADropThatHasBeenRenewedEndsWithinASecond`, `sim.TestASlowDropIsRenewedAndNotSentAgain` and `sim.TestADropEndsThoughItsRenewalsComeLate`.
Two tests of B111 held an order for 8 s, which it no longer survives. They now hold it for half a second.
`sim.TestOnePauseOfAServerDoesNotMakeCancelledWritesWaitLonger` is for writes. `sim.TestBugACancelledWriteWaitsLongerWhileAttemptsRunOut` is an expected failure.

## Cost

The protocol has two more calls. A drop that lasts makes ten small calls a second to the master, and the master as many to each server that has yet to answer. Over a link that takes 1.75 to 3 s, a write may need one more attempt. Speed: not measured.

## Second review

Attacked in the simulation, and nothing broke. A renewal that comes after the caller's next write revives nothing, since it names a time that its sender has waited out
(`sim.TestADropThatWasRenewedAndGivenUpTakesNoLaterWrite`, which fails if a renewal counts from its arrival). A drop of 4 s ends with pings of up to 0.9 s, and stops a second after they go unanswered
(`sim.TestASlowDropThroughAGatewayEndsHoweverFarItsCallerIs`, `sim.TestASlowDropThroughAGatewayEndsASecondAfterItsCallerFallsSilent`). Those two play the gateway's part.
A real one renews for a stock client in `bigtable.TestAGatewayRenewsASlowDrop`. The longer attempts of writes were only read.

**The changed tests.** With its order held for half a second, `sim.TestBugAKilledSendersDropTakesAnotherClientsNextWrite` still shows its bug, and the case "called off" of `sim.TestACancelledDropTakesNobodysNextWrite`
still fails without `outlastDrop`. Its case "waited out" had become looser: it passes without `outlastDrop`, since every attempt is waited out for a second anyway. The first test above puts that back, and fails without it.
`sim.TestADropOutlastsItsLimit` is as strict: its case "not renewed" fails if the master asks for the whole range again.

## Refusals with time to spare

**How it showed.** The promise check, with seed 82002 and storms alone, saw an `Apply` that was cancelled after 0.3 s return after 2.92 s, which breaks P21. It was waiting out an attempt at a server that had lost power.
That server's link had been lossy some seconds before.

**Cause.** This is the second step of the longer attempts, but taken with no need. The attempt lasted 2.6 to 2.9 s, a length that only follows a refusal after 0.8 to 1 s of an attempt that had at least 1.75 s.
Any refusal for its terms after half a second counted as having run out, though a tablet's arrival or the caller's deadline also brings one. The record does not show which it was.

**Fix.** An attempt that already has extra time earns more only if it has used all of that, and half a second besides. One that ran out always has.

**Test.** `late.TestBugRefusalsWithTimeToSpareMakeAttemptsLonger`. Before the fix its next attempt lasted 2.9 s.

Seed 82002 was then run again with storms alone, `RATE=0` and three cores. In 342 s and 14 faults no promise broke. The seed does not fix the timing, so that run may only have missed the case.

**Cost.** None is known. What is left, above, is still open.

**Second review.** Nothing broke. In the simulation, a client made 12 writes over each of 12 links whose requests took 0.45 to 15 s, once with this change and once without. All got through, and the slowest on each link took as long either way.
So did a drop of rows on the nine links of up to 3.5 s, except that it took 7.1 s against 5.3 s on one, and 1 s against 2.1 s on another. The delays were steady: lossy links were not tried.

## One stall can lengthen attempts twice

The promise check, with seed 88001 at 08f3583, saw a small write that was cancelled after 0.3 s return after 15.0 s, in a power cut. That breaks P21.
Attempts grow from 1 s to 1.75, 7 and 15 s, and a length is kept for 10 s, or for twice the time that the refused attempt took. Packets to one server had been held 30 s before.

The same faults were dealt again, with a client that logs each step. After one hold of 8 s, two clients took the first two steps within 0.4 s. Their second refusals came at once,
but `Sender.End` adds the time that the reading took, and the call for that had been held for 7.5 s. The third step was not seen in that run. The fix is below. A held reading still lengthens the attempts of the changes that used it.

## Stalls that are over

**How it showed.** In the run with seed 88001, above. The write's attempt had the third step of extra time, and the record does not show which faults had earned that.

**Cause.** Extra time belonged to the node. Once one change had run out a few times, for whatever reason, every attempt there was long for 10 s or more, however promptly the node answered meanwhile.

**Fix.** Time beyond the first step now belongs to the change that ran out (`late.WithNeed`), which keeps it through all its attempts. Another change shares it only if it may be slow too: its reading took over 0.5 s, or its call has over 64 KiB.
Any answer within 0.5 s ends that as well. Only the length of attempts has changed. Each is still waited out or called off, so none can undo a later write.

**Test.** `sim.TestBugAStallThatIsOverMakesCancelledWritesWait` returned 14.7 s late before the fix, and `sim.TestBugACancelledWriteWaitsLongerAfterAttemptsHaveRunOut`, which was the expected failure, 6.9 s late.
`late.TestBugOneChangeThatRunsOutMakesAllAttemptsLong` has each rule. Shrinking alone starves a slow change among prompt ones: `sim.TestASlowChangeGetsThroughAmongPromptOnes` fails if a change does not keep its own time.
`late.TestBugRefusalsWithTimeToSpareMakeAttemptsLonger` now makes its attempts for one change, as the client does. Its limits are the same.

Seed 88001 was run again with seven of its faults and a power cut, `RATE=0`, and three cores that other tests shared. In 195 s P21 and P75 held, but the faults came in another order, so that run may only have missed the case.
P50 broke: a scan of a whole table did not end within 15 s while the disks were full. The cause of that was not found. An earlier run of the whole seed was stopped before its verdict.

**Cost.** A change that needs over 1.75 s at a node that is otherwise prompt no longer gains from those before it. It is sent at least twice, and more often if it needs over 7 s, so its deadline must allow for that.
Each change makes two more small allocations. No format or protocol has changed. Speed: not measured.

**What is left.** A change that has itself run out twice, or once just after another has, gets up to 7 s, then 15 s, then 31 s, with no limit, and so do writes that share its call. If it is cancelled while its node is silent, it waits for the rest of that.
The expected failure returns 6.4 s late. A limit would shut out any link that is slower than it.

Two ways to end the wait sooner were rejected without being built. A reset may come from a proxy that still holds the request. An answer from another process at the node's address does not show that the first has ended,
since the address may have moved to another machine.

### Second review of that fix

**It broke slow changes with near deadlines.** A change that took 2 s on its way, with a deadline of 3 s, never got through, however often it was tried. Before, it learnt from those that had run out.
`sim.TestBugSlowChangesWithNearDeadlinesNeverGetThrough` failed in all six cases with the fix, and passed with the sender as it was before.

**Repair.** The sender remembers how long the last attempt that ran out took, and what it earned. A change gets that time if its deadline is nearer than three such attempts, or more after a longer delay.
A first repair allowed for three only. Then none of 16 appends of 150 kB at 6 kB/s landed within 100 s, against 10 before. `late.TestBugASlowChangeLearnsNothingFromThoseBeforeIt` has delays of up to 25 s.

**Cost.** For 10 s or more after a stall, a cancelled call with so near a deadline can again wait long, though never past that deadline. Calls with no deadline keep the gain.

**What else ran.** Puts, appends and bulk writers ran in the simulation over two thin links, a distant one and one that held packets at random, with deadlines of 4 to 200 s. Of 16 calls in each of 96 cases,
as many landed with the repair as with the old sender, except on the random link: there six cases differed, by up to four either way.
The 50 tests of late attempts, killed senders, drops, gateways' renewals and full disks passed three times each, and the new one 50 times. No new attack on gateways' drops was written, and no real processes ran.
`late.TestBugRefusalsWithTimeToSpareMakeAttemptsLonger` is as strict as before: it fails if its fix is taken out.

### Second review of the repair

No fault was found. A throwaway test of `late` ran 500 seeds of 40 attempts, with random deadlines of up to 60 s and delays of up to 33 s. No attempt was given time past its deadline, and the guard refused all 3,144 that had run out.
After each seed and one prompt answer, a change with no deadline got at most 1.76 s. `late.TestBugASlowChangeLearnsNothingFromThoseBeforeIt` failed in one run without the repair.
Calls that several changes share were not attacked. Neither the simulation's test nor real processes ran.

## Long attempts lapse unless they are confirmed

**Cause.** One number did two jobs: how long a request may be on its way, and how long it may land after its sender's last word. Whatever made the first long, a large write or a few stalls, made a cancelled call wait.

**Fix.** An attempt of over 1.875 s also lapses after 1.75 s, unless its sender confirms it (`late/lapse.go`). The sender notes the new lapse before it sends a confirmation, sends none once the attempt is given up, and waits the last one out.
A request that comes late waits at its node for a confirmation, so it gets through a thin link that it fills itself. It waits a second at most, since it holds room.
At first it waited as long as it said it was late, which a hostile client could have abused (`late.TestBugARequestThatIsNeverConfirmedHoldsItsRoomForLong`).
A lapse only refuses more: attempts run out and are called off as before. A node that does not say that it checks lapses is waited out in full.

**What is left.** The lapse passes 2 s if two small calls in a row, not overlapping, each take over 0.75 s. For a link whose round trip takes over 2 s, no fix is possible without a weaker promise.
A node applies a write because of some last message from its sender, who may be cancelled just after sending it. If the node is silent from then on, the sender cannot know whether that message is still on its way.
It can bound the landing only by a time that the message names, which must allow for the round trip, or no write ever lands. Between 0.75 and 2 s, confirmations that overlap would shorten the wait. They were not built, since each needs a connection.
A drop's limit still doubles if its renewals keep coming late.

**Test.** `sim.TestBugACancelledWriteWaitsLongerWhileAttemptsRunOut`, which was the expected failure, and `sim.TestBugAChangeThatHasStalledOftenIsWaitedOutForLong`, for a write and a drop.
`late.TestALongAttemptLapsesBeforeItsCallReturns` has confirmations that come late, and `late.TestARequestThatComesLateWaitsToBeConfirmed` the opposite.
`sim.TestBugACancelledWriteWaitsLongOverAVerySlowLink` is an expected failure.

**Cost.** The protocol has one more call, and terms and readings a field each. A long attempt has a goroutine, and while it is unanswered makes four small calls a second on another connection.
It is refused and sent again if those stop for 1.75 s. Attempts of the usual length are unchanged. Speed: not measured.

**The waits of 15 s** that batches saw after a power cut have another cause. Their connections were half open, and ended only with TCP's keep-alive. That is within the 60 s of a recovery.

**A test that was loosened.** When a request's wait for its confirmation was cut to a second, the request in `late.TestARequestThatComesLateWaitsToBeConfirmed` was moved from 8 to 12 s.
At 8 s, over a link that slows to 3 s only after the reading, it is now refused and sent again. That is a cost of the shorter wait.
The 8 s are back: they pass over prompt links, and over the slow one they are the expected failure `late.TestBugALateRequestIsRefusedOverALinkThatHasJustSlowed`.
That request would have to wait 1.75 s for its confirmation. No fix was tried: a longer wait lets a request that is never confirmed hold its room for longer.
`late.TestARequestThatComesLateOverASlowLinkIsAdmitted` has a link that is slow from the start, and requests that come after 1 to 12 s.

## In a process that is short of cores

The wait for a silent node takes up to 1.75 s of the 2 s. In [two runs of the promise check on three cores](../../test/promises/runs.md#20-why-p21-p44-and-p46-broke-on-busy-cores), four writes planned waits of 1.3 to 1.7 s, and returned 2.02 to 2.35 s after their contexts had ended.
In those runs a call that used none of Tern was up to 1.6 s late, and in a third 2.8 s. A shorter wait might have kept the limit for those four, but no wait could in the third run. None was tried. The case has no test of its own: it needs only that the caller's process stands still.
