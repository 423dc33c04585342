# B1263: a failback hides drops from a restore

## How it showed

An independent test of erasure followed the manual: a backup at one site, a failover, a drop at the other, and a failback. The restore of that backup brought the device back, as restores do, but listed no later drop.

## Cause

A replica's first copy has the source's rows, and not its record of drops.

## Fix

None yet. The first copy should bring the source's records, which today only an admin of the table may read, and the follower's token need not be one. A line that says "drops may be missing" would be only a warning.

## Test

`sim.TestBugANewReplicaKnowsNothingOfItsSourcesDrops` is expected to fail.

## Cost

Until then, repeat the drops of both sites' records after a restore.
