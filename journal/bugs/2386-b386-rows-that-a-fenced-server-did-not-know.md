# B386: a server that had been cut off found other rows in the catalog (K25)

## How it showed

In the long run of the release, one server logged `giving up all tablets` just after its machine had been cut off. No client saw a wrong answer.

## Cause

It is not a bug. A server that is cut off is fenced, and recovery gives its tablets' rows new owners. A flush that was under way goes on when the network is back. If its conditional commit is answered before the server hears that its lease has ended, the commit is refused, and the server ends its incarnation with this message. That is the fence at work.

The run's logs were not kept. So this is a sequence that gives the same message after the same fault, and not a trace of that one.

## Fix

None is needed.

## Test

`sim.TestAServerThatFindsItsRowsRecoveredGivesUpAndLosesNothing` stages it, requires the message, and reads the rows from before and after the recovery.

## Cost

None.
