# B494: the oracle of expiry missed a move forward that was put off

## How it showed

`sim.TestExpiryUnderRandomClocks`, with seed 620783893932, saw a cell with a limit of 4 s at an age of 6.5 s, in about one run of ten.
The clocks had been 56 minutes behind. They were set right just as the masters went down for 15 s. The cell got a client's timestamp 40.4 s later, and the cluster time moved forward 4.9 s after that.

## Cause

The oracle was wrong. The time moves forward 30 s after a leader first sees the clocks ahead, and it did. Until then a true timestamp is in the cluster's future, so its cell ages from the move.
The oracle knew that a failover puts the move off when it judged timestamps, but for expiry it took every move as made within 40 s. A second setting of the clocks, which starts the 30 s again, had the same effect.

## Fix

A cell with a client's timestamp that is written after those 40 s, and before the move is due, may be late by what is left of that wait, and by no more than the clocks' error.
To put off the delay's `settled` would have been shorter, but would excuse servers' timestamps too, and by the whole error. Nothing changes for early expiry or returning cells.

## Test

`sim.TestBugTheOracleMissesAMoveForwardThatIsPutOff`, whose two cases failed under the old rule.

## Cost

None.
