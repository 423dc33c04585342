# B1353: a copy of a table that does not know that it is stale

## How it showed

Found while fixing B1352. A replica is promoted without its source, and drops a device. The old source is backed up later, and that is copied in at the new site. The device is there, and no drop is listed.
So it is after an orderly failover (B1355). By the code, the same holds for a third site that still follows the old source, for a promoted replica that had lagged behind a drop, and for backups by 0.2.0.

## Cause

Such a table has no mark of being stale, so its backup is dated by when it began.

## Fix

None yet. `copy-in` could list all drops under the name for any copy from another cluster. That needs the cluster's ID in the manifest, and lists too much for every such copy. It was not tried, for lack of time.

## Test

`sim.TestBugACopyOfASourceThatMissedItsFailoverIsToldOfNoDrop` is expected to fail.

## Cost

Until then, `tern table drops --since` with an early time lists them.
