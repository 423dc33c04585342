# B1352: a copy of a stale table was dated by its backup

## How it showed

An independent test of B1263's fix copied a lagging replica's backup in at the source. It had a device that the source had dropped before the backup, and no drop was listed.

## Cause

`copy-in` listed the drops since the backup began. A replica's rows are older than that, and so are those of a source that has failed over.

## Fix

A backup's description has `CurrentAt`, from which `copy-in` lists. For a replica it is the source's time up to which that was complete, read before the flush.
For a broken replica nothing says when, so all drops are listed. To move `Started` itself would have changed when a backup may expire.

## Test

`sim.TestBugACopyOfATableThatStayedBehindIsToldOfTheDropsThatItMissed`, and the script that showed it.

## Cost

One more field in the records and manifests of such backups, which 0.2.0 passes over. B1353 is what remains, with the former source, for which the first fix caused B1355.
