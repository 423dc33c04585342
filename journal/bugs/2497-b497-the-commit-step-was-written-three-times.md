# B497: a drop of other rows refused relayed writes

## How it showed

A review of the design found it by reading. In a simulation, each drop of rows made the next relayed write to any other row of that tablet take two attempts. While a drop waited, such writes went direct.

## Cause

Direct writes, relayed writes and transactions each had a copy of the commit step. Only the first and the last had learnt to compare a drop with the rows that are written.

## Fix

`Group.commit` is the one step, and `writeUnlocked` the one loop round it. `tabletState.arrivalFor` judges drops for all three. A transaction now gives up its row locks just after the commit lock, and no longer under it.

## Test

`sim.TestADropOfOtherRowsRefusesNoShare`.

## Cost

None is known. The review suspected that a series of drops sends all writers direct. A drop that was over only cost a second relayed attempt.
