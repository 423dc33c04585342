# B330: a log of two copies had no witness

## How it showed

[The check of the log's end](../792-the-check-of-the-logs-end.md) found it, and wrote it down as a limit. A log has left a node out. One holder undoes its last write, and the other boots without its disk. The write was lost, though that disk still had it.

## Cause

Such a segment named no witness, for speed. So the seal saw just what it would after a replaced disk and no write.

## Fix

It names witnesses outside the absent node's domain, and a record waits for the soonest. The note shows the seal that two disks lack the record, so it waits for the missing one.
etcd is not asked, since those calls are paced, which was B156.

The first attempt had the seal wait for any holder on an unconfirmed folder. That also works on three machines, but needs a person after a disk was really destroyed,
and failed `sim.TestALogThatLeftANodeOutRecoversWithoutAPerson` and the random schedules. It was undone.

That left three machines, which have no witness, and records that none had answered for in 250 ms. So the first attempt is now the fix: a disk that is out of sight is not taken for gone.
The seal waits until it is back, or `tern forget-disk` or `--replaceable-disks` gives it up. A final mark on the other holder still ends the doubt. The witnesses stay, since only a note shows a loss after that.

## Test

`sim.TestBugALogOfTwoCopiesLosesAWriteThatNoWitnessNoted`, with an empty folder and an old one. Both served the old value before.

`sim.TestBugALogOfTwoCopiesHasNoWitness`, which now confirms the folder. With three zones, `sim.TestNoWriteWaitsForANodeThatIsKnownToBeDown` required that no note be kept. It now requires one for each write, and allows 3/2 of the healthy time for that, in place of 5/4.

Two cases of `sim.TestALogThatLeftANodeOutRecoversWithoutAPerson` leave the same disks as the loss, and required service. They are now `sim.TestALogThatLeftANodeOutRecoversOnceALostDiskIsGivenUp`, which requires the wait, its explanation and the row.
The random schedules, the test of a disk that undoes its syncs, and three that wipe a disk beside a slow one have a person who runs `tern forget-disk` in just this case, and only once the status asks for it.
So have `accidents.TestStoreWipedAndStoreBehind` and `accidents.TestOldCopyWrittenOverAStore`, which required service without one.

## Cost

With a zone down, a write takes one more call and sync: 18 ms in the simulation, against 13 ms with all zones up. Nothing changes while a volume has three healthy nodes.

A power cut that costs one node its disk, while another of the volume was down, now needs `tern forget-disk` before those logs' tablets serve. The status asked for that command already.
