# B83: drops of rows waited for a slow client's, or were overtaken without end

## How it showed

In the promise check on busy cores, drops failed for three minutes. [583](583-b83-lesser-stops.md) has the earlier fixes, which made drops wait for each other.

## Cause

A tablet knew only its highest ticket and its epoch. So each drop voided every other that was on its way to that tablet, whatever its rows.

## Fix

A server remembers each tablet's latest drops and call-offs, with their ranges, and judges tickets itself. It takes an order whose epoch only those have raised.
A drop spares the rows that one with a higher ticket has taken, and counts them as done: that one landed after this began. So a late drop still takes no write that followed its repeat, by no clock. A call-off refuses only the drops that overlap it.
A split, a move or 64 KiB of history make the tablet forget, and its highest ticket then decides, as before. Nobody waits, and the master's turns are deleted.

Giving the ticket on arrival was rejected: only elapsed time would then stop a late request, and a stuck tablet would hold up its table's drops.

## Test

`sim.TestBugADropThatIsSlowInsideTheClusterIsOvertakenWithoutEnd`, `sim.TestBugASlowClientHoldsUpOtherDrops`, and `tabletgroup.TestNoDropTakesARowThatALaterOneHasTakenOrCancelled` against a model. Two planted bugs cover the new comparisons.

The three tests of the turns went with them: TestAClientGetsItsTurnHoweverFarItIs, TestOneLongPauseDoesNotLengthenTheWaitForUnusedTickets, and the slow client's, which is now simulated.
`sim.TestAnOvertakenDropFinishesAndDropsNothingTwice` moves its tablet, since the drop would no longer be overtaken.

## Cost

Orders and their replies have a new field, used from cluster version 6. No stored format has changed. A tablet that has had many drops holds up to 64 KiB more.
A call-off is now committed also where the ticket is higher already. A drop that some 700 others pass in one tablet still needs a new ticket.
The fix caused [B566](2566-b566-a-drop-after-lost-revisions.md), and widened [B567](2567-b567-a-resumed-import-missed-a-slow-drop.md).
