# B330: a log of two copies had no witness

## How it showed

[The check of the log's end](792-the-check-of-the-logs-end.md) found it, and wrote it down as a limit. A log has left a node out. One holder undoes its last write, and the other boots without its disk. The write was lost, though that disk still had it.

## Cause

Such a segment named no witness, for speed. So the seal saw just what it would after a replaced disk and no write.

## Fix

It names witnesses outside the absent node's domain, and a record waits for the soonest. The note shows the seal that two disks lack the record, so it waits for the missing one.
etcd is not asked, since those calls are paced, which was B156.

The first attempt had the seal wait for any holder on an unconfirmed folder. That also works on three machines, but needs a person after a disk was really destroyed,
and failed `sim.TestALogThatLeftANodeOutRecoversWithoutAPerson` and the random schedules. It was undone.

**What is left.** Three machines have no witness. And a record goes without one if none has answered in 250 ms, or a second fault would stop writes.

## Test

`sim.TestBugALogOfTwoCopiesHasNoWitness`. With three zones, `sim.TestNoWriteWaitsForANodeThatIsKnownToBeDown` required that no note be kept. It now requires one for each write, and allows 3/2 of the healthy time for that, in place of 5/4.
`sim.TestBugALogOfTwoCopiesLosesAWriteThatNoWitnessNoted` shows what is left, and is expected to fail.

## Cost

With a zone down, a write takes one more call and sync: 18 ms in the simulation, against 13 ms with all zones up. Nothing changes while a volume has three healthy nodes.
