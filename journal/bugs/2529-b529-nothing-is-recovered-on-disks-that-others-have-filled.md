# B529: nothing is recovered on disks that others have filled

## How it showed

It was K48. The simulation shows it: other programs take the last byte of every storage disk, and a server dies.

## Cause

A recovery or a drop must first write to the catalog's log.

## Fix

**It is open.** A node could hold its reserve as a file, and delete that at need. But a program that is still writing takes the freed room at once, and each node would always occupy up to 16 GiB. That was not built.

## Test

`sim.TestBugNothingIsRecoveredOnDisksThatOthersHaveFilled` is expected to fail. It also requires the row, with no person, once there is room.

## Cost

None.
