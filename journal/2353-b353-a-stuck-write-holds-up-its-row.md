# B353: a write that cannot be synced holds up reads of its row

## How it showed

An independent test of B235's fix let another program fill every storage disk while a put was in flight. Once its caller had given up, reads whose range had that row waited until there was room, against P50. They did not before the fix. Since B354's fix, a drop of rows that times out on such disks holds up reads of its rows in the same way.

## Cause

The record is in the log, and can be neither synced nor taken back.

## Fix

None. The fix of B235 stays, since a row that changes after its write has returned is a wrong answer, and this is a wait. While no disk takes a byte, the call must hang (against P21), or the read must, or the row may change later. A scan with a limit could be spared if it ends before the row.

## Test

`TestBugAWriteThatCannotBeSyncedHoldsUpScansThatEndBeforeIt` is the expected failure.

## Cost

None.
