# B430: the oracle of expiry missed a failover that a timestamp fell in

## How it showed

`sim.TestExpiryUnderRandomClocks` once saw a cell 7 s later than it allows, when the masters restarted just after a reboot of all, with clocks 6.7 s behind. It was listed as K95. Its seed, 403065005304, passed six times. That order of events, written out, failed in 14 of 24 schedules.

## Cause

The oracle was wrong. A timestamp that the run count reaches while no master leads stays until one does, as P35 says. The oracle reckoned that moment from the clocks' error at the write alone, and only for a client's timestamp.
But an outage or a move back after the write puts it off too, for any timestamp.

## Fix

If a later failover begins within a cell's lag, the cell may stay until the later of its lag and that failover's end. The old rule added the two, so the new one is stricter where both apply. Nothing changes for early expiry or returning cells.

## Test

`sim.TestBugTheOracleMissesAFailoverThatATimestampFallsIn`, whose two cases failed under the old rule.

## Cost

None.
