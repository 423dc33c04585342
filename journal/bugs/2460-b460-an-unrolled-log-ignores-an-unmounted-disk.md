# B460: a log that could not roll ignores an unmounted disk

## How it showed

An independent test of B330's fix killed the only master and one storage node of three, wrote a row, and cut the power. One disk undid the write, and the other node booted without its disk. The old value was served, also once that disk was back.

## Cause

`wal.awaitOwnDisk` waits only if the segment leaves a node out. With too few nodes to name as witnesses, one of three holders also acknowledges on two copies, with no note.

## Fix

The disks in sight hold the same bytes as after a power cut of a healthy cluster that destroys one disk. So the seal must wait in both cases, or in neither. It now waits for any segment that may have a record without a witness (`Segment.MayLackWitness`).
That was first tried and undone for its cost, but only the wait can be undone by a person.

It does not wait if each other holder has kept running or has a final mark. Such segments now get that mark too, so an orderly stop needs nobody.

Waiting only if the third copy is shorter would miss this case, and would wait by chance after any power cut under load.

## Test

`sim.TestBugALogThatCouldNotRollIgnoresAnUnmountedDisk` requires the wait, its explanation, and the row once the disk is back. `sim.TestALostDiskNeedsNoPersonUnlessItMayKnowMore` has the cases that must not wait.

Tests that destroy a disk at a power cut required service with no person. They now have one, who runs `tern forget-disk` only once the status says that a recovery waits for that disk:
`sim.TestAPowerCutAtEachMessageOfACarriedWriteLosesNothing`, `TestAPowerCutAtEachStepOfAJournalLosesNoWrite`, `TestALateReplayLeavesNoLogInDoubt`, `TestAFewFailedReadsOfAJournalLeaveNoLogInDoubt` and `TestEveryOffsitePointRestores`;
the rig of the accidents, where `TestStoreOld` and `TestMachineOldAndStoreEmpty` need it; and `tern bench chaos`. The person of B330's tests acts in this case too.
`e2e.TestLogInDoubtIsNeverGuessedAt` gives the disk up once the third node is back.

## Cost

With three failure domains, of which one has a single storage node, a power cut that costs a disk now needs `tern forget-disk` or `--replaceable-disks` before tablets serve. That falls short of P10 and P47, and is B527.

In such a cluster each holder makes one more sync when a segment ends. No write waits for it.
