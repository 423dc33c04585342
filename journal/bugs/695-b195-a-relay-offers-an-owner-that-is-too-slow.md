# B195: a relay offers an owner that is too slow for any share

## How it showed

`sim.TestInALargeClusterAWideWriteStillFindsOwnersThatNoRelayReaches` failed in 7 runs of 210. Its last write took 25 to 37 s.

## Cause

A relay took a reading from any member that answered within 2 s, though a share lasts only 500 ms. So an owner that was half a second away came and went in the readings.
A writer goes direct once ten readings in a row lack an owner, and each that had it began the count again. In the failures that were traced, the write before had used up its 45 s.

## Fix

A relay takes no reading from an answer that took `late.RelayWindow` or longer.

## Test

That test is unchanged, and passed 300 runs. `sim.TestInALargeClusterWritersWaitOnlyOnceForAnOwnerThatStaysTooSlowForRelays` failed in 3 runs of 3 without the fix.

## Cost

Writers keep going direct to such an owner while it stays slow. Their first wait is still half a minute or so, and an owner whose delay varies around 500 ms still comes and goes. No run had thousands of writers.
