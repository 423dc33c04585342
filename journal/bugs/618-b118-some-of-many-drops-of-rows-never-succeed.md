# B118: Some of many drops of rows never succeed

## How it showed

In run 75002 of the [promise check](../../test/promises/runs.md), three long faults in a row left 118 drops of rows waiting at the master. Between the faults one to three a second succeeded,
and their number did not fall. Two callers, who repeated their drops with deadlines of at most 10 s, failed for three minutes. No row was lost, and no answer was wrong.

## Cause

A tablet took one drop at a time, and then rested for nine times as long as it stood still, up to a second. So it took only one to three a second on a busy machine. The drops that waited were in no order:
each asked again after a delay, and the first to arrive after the rest won. A caller could lose every time. [B83](583-b83-lesser-stops.md) has a like case.

The check begins up to 2.7 drops a second in one table, repeats each until it succeeds, and lets up to 200 wait. That is about as many as succeeded, which would explain why the backlog stayed.

The waiting calls need not have been abandoned ones. A master ends a call when its deadline passes or its caller hangs up, and in the simulation it gave no order from a second after the callers had gone.

The simulation shows no regression. It had 40 callers of one tablet, for a minute, and was run three times at each commit:

| | drops that succeeded | callers with no success | orders to the server |
| --- | --- | --- | --- |
| 7b6468c | 73 to 75 | 5 to 8 | 93,000 to 96,000 |
| with the fixes of B2, B40, B74 and B111 | 74 to 75 | 6 to 7 | 92,000 to 95,000 |

The two commits were not compared on real processes under the same faults.

## Fix

An order that comes during the rest waits at the server, and all that wait at a tablet are committed together. They name the same epoch, and the master has compared each ticket with that epoch's row.
So the commit is as if they had landed in the order of their tickets with no write in between, and tickets and epochs void a late drop as before. Each drop's terms are checked once writes have stopped.
If one has run out, none is committed, and the others are ordered again.

A queue at the master would have been fair, but no faster, so callers with short deadlines would still have failed.

## Test

`sim.TestBugSomeOfManyDropsOfRowsNeverSucceed`. About 3,000 drops now succeed in its minute, by about 6,200 orders. Before, 76 did, by 91,000.

## Cost

An order stays open at its server for up to a second, where it was refused and repeated. A tablet pauses no more often than before, but its dropped ranges can reach their limit sooner, and further drops then wait for compaction.

## Second review

Twelve callers whose drops ran out within half a second shared a tablet with three patient ones. No drop took another client's next write, and every patient one succeeded (`sim.TestDropsThatRunOutHarmNoneThatWaitWithThem`).

**Call-offs** (fixed [below](#call-offs-wait-with-the-drops)). If the hasty callers write their rows themselves, they first call off their drops. Each call-off begins an epoch and raises the ticket, which voids the others' orders. Patient drops then took up to 29 s, or failed after 30 s,
as they did before this fix. `sim.TestBugCallOffsStarveOtherDrops` showed it. Committing the drops that are in time without those that have run out was tried, and did not help.
Call-offs could wait for lower tickets as drops do, but writes wait for call-offs.

A call-off was then made to commit the drops that wait at its tablet first, without a rest. In ten runs of the test, the patient drops that failed fell from 56 to 27, but every run still failed.
With the drops that were in time committed by themselves as well, 30 failed. Neither change was kept. A likely cause is that the epoch changes again before an order that names it has arrived; that was not checked.

## Call-offs wait with the drops

**Cause.** Call-offs were committed one by one and without a rest, so a tablet's epoch changed faster than a master could read it and have an order arrive.

**Fix.** A call-off now waits at the tablet as a drop with no rows does, is committed with all else that waits there, and begins a rest. So the epoch changes once in each rest, and every order that comes meanwhile is in the next commit.
A call-off counts as the last in its commit: a drop that lands with it has landed before the call-off is answered. Its separate commit is gone.

**Test.** `sim.TestBugCallOffsStarveOtherDrops`. The planted bug "call off a drop without a new epoch" was rewritten for the new code.

**Cost.** A call-off, and a write that needs one, waits for the rest of its tablet, which is up to a second. No format or protocol has changed.
