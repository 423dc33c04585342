# B460: a log that could not roll ignores an unmounted disk

## How it showed

An independent test of B330's fix killed the only master and one storage node of three, wrote a row, and cut the power. One disk undid the write, and the other node booted without its disk. The old value was served, also once that disk was back.

## Cause

`wal.awaitOwnDisk` waits only if the segment leaves a node out. With too few nodes to name as witnesses, one of three holders also acknowledges on two copies, with no note.

## Fix

**It is open.** The disks in sight hold the same bytes as after a power cut of a healthy cluster that destroys one disk. So the seal must wait in both cases, or in neither.

Waiting also if the segment has `Masters` set was tried, and ends the loss in the simulation. But a small cluster then needs `tern forget-disk` after every power cut that costs a disk, against P10 and P47,
and `sim.TestAPowerCutAtEachMessageOfACarriedWriteLosesNothing` fails. The tests on real processes were not run with it. It is the fix that is left to try: each test that destroys a disk at a power cut then needs that command.

Waiting only if the third copy is shorter would miss this case, and would wait by chance after any power cut under load.

## Test

`sim.TestBugALogThatCouldNotRollIgnoresAnUnmountedDisk` is expected to fail.

## Cost

None.
