# B1263: a failback hides drops from a restore

## How it showed

An independent test of erasure followed the manual: a backup at one site, a failover, a drop at the other, and a failback. The restore of that backup brought the device back, as restores do, but listed no later drop.

## Cause

A replica's first copy has the source's rows, and not its record of drops.

## Fix

The follower brings the source's record, before the first copy and again at its end, with its checkpoints. The source shows it to the right to follow, without the callers' names.
The second site stores the drops under a fresh ID, as those of an earlier table of the name. So there is no new kind of record, nothing to erase, and the replica's own list stays its own.

To copy the records with their times was not enough. The manual has the old site's table backed up just before the failback. That backup is later than the new site's drops, and has their rows.
So the drops that a source has made since its promotion count as landing when they are copied. Those from before it are left out if they came from the asking cluster, which has them with their true times.

## Test

`sim.TestBugANewReplicaKnowsNothingOfItsSourcesDrops` and `sim.TestBugAFailbackHidesNoDropFromARestore`.

## Cost

A checkpoint for every 256 drops, twice. They share the 8 MiB of the second site's record. A token that may follow a table now sees the prefixes that were dropped before its stream began.
A drop during the first copy is listed twice. A backup that is copied in from the promoted site is told of that site's earlier drops too, with their true times.

A restore between the failover and the start of the failback is still told nothing: the old site has not heard from the new one. A source that runs 0.2.0 shows its record only to an admin's token, and the follower warns otherwise.
