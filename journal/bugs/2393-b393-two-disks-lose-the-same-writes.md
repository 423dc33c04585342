# B393: a log was ended without one disk in silence

## How it showed

It was K91, from a reading of the guarantees. At a power cut two disks lose the same writes with no sign, and the third node stays away. The cluster served, and said nothing of it.

## Cause

The disk that a seal had done without was recorded, but reported only once it had come back with more.

## Fix

The status names that disk from the seal on, until it has been read or a person gives it up. If it has more, that is kept and reported as before.

**Given up:** telling the loss sooner. The two disks hold the same bytes as if the write had never been sent, and then the cluster must serve without the third machine. The test runs both histories.
A fourth machine could note every write, at one more sync each. That would only move the limit to three bad disks, and three machines have no fourth.

## Test

`sim.TestBugALogIsEndedWithoutADiskInSilence`.

## Cost

One more read of etcd in each round of repairs.
