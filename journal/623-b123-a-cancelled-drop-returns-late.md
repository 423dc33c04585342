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

**What is left.** After attempts at a node have run out twice, or if the write is very large, a cancelled call can still return over 2 s late. Over a link that takes 3 s, an attempt must last 3 s to land at all,
and if the node then falls silent, the call cannot both return sooner and be sure that its write lands no later.
Since the fix of B112, a server of this version would keep such a write off later writes. But it could still appear after a read had missed it, so the call waits as before.

## Test

`sim.TestBugADropOfRowsOutlastsItsContext`, `sim.TestADropThatHasBeenRenewedEndsWithinASecond`, `sim.TestASlowDropIsRenewedAndNotSentAgain` and `sim.TestADropEndsThoughItsRenewalsComeLate`.
Two tests of B111 held an order for 8 s, which it no longer survives. They now hold it for half a second.
`sim.TestOnePauseOfAServerDoesNotMakeCancelledWritesWaitLonger` is for writes. `sim.TestBugACancelledWriteWaitsLongerAfterAttemptsHaveRunOut` is an expected failure.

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
but `Sender.End` adds the time that the reading took, and the call for that had been held for 7.5 s. The third step was not seen in that run. No fix has been tried.
