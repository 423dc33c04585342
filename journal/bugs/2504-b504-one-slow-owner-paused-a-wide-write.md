# B504: one slow owner held a wide write for half a minute

## How it showed

This is K45, and a finding of the review of the design. After the loss of 24 of 72 simulated servers the worst batch took 14 s. It now takes 6 to 8.

## Cause

A write paused for a third of its age, however few of its shares had come back, and then for the backoff too. It went direct only after ten readings in a row had lacked the owner, and fetched one for each attempt. An owner that came and went began that count again.

## Fix

`pace` has the one pause, which overlaps the backoff, and grows with the parts that have come back. A write that is 10 s old makes detours, whatever the readings say. `redial.go` and its test have become `pace.go` and `pace_test.go`.

## Test

`sim.TestInALargeClusterAnOwnerThatIsTooSlowForRelaysCostsSeconds`, `sim.TestACrowdKeepsToTheRelaysThroughTheLossOfAZone`, `client.TestOneSlowOwnerCostsAnOldWriteNoLongPause`.

On K83: the cut that two tests had lost was wrong, since an owner that four servers miss may be fenced. `sim.TestInALargeClusterAnOwnerThatIsCutOffFromItsRelayGetsItsWrites` cuts an owner off again, from its relay alone, and demands what both did.

## Cost

After 10 s of trouble, each client may dial one owner a second. The wait that is left is [B541](2541-b541-a-wait-for-an-owner-that-relays-miss.md).
