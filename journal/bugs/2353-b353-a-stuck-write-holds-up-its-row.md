# B353: a write that cannot be synced holds up reads of its row

## How it showed

An independent test of B235's fix let another program fill every storage disk while a put was in flight. Once its caller had given up, reads whose range had that row waited until there was room, against P50. They did not before the fix. Since B354's fix, a drop of rows that times out on such disks holds up reads of its rows in the same way.

## Cause

The record is in the log, and can be neither synced nor taken back.

## Fix

A scan is now answered up to the first such row, in either direction, and waits only if it goes on.

Reads of the row itself still wait, and so do reductions of a range that has it. The record may or may not be on a disk. To answer with the old value is wrong if it is synced later, and with the new one if the power is cut first.
So while no disk takes a byte, the call must hang (against P21), or the read must, or the row may change later (B235). Only a note in etcd that voids the log's tail could settle it, and every recovery and off-site copy would have to obey that. It was not built: a wrong note loses acknowledged writes.

## Test

`sim.TestBugAWriteThatCannotBeSyncedHoldsUpScansThatEndBeforeIt` now passes. `sim.TestBugAWriteThatCannotBeSyncedHoldsUpReadsOfItsRow` is the expected failure.

## Cost

None.
