# B204: confirmed points needed a folder that the manual let one delete

## How it showed

An independent test of backups restored a table from a point, moved the copy before the fetch had ended, and deleted the old folder afterwards. Points of the new copy then restored no table.

## Cause

A point named whatever sources its rows did. Nothing showed that need, and a restore demanded every source's pin for any table.

## Fix

A point may name files only in its own folder, or in the copies that the cluster was founded from, which `release` guards. The leader bars every other source, and those tablets are shipped once they are fetched.
The status lists the folders that tables and backups need. A restore goes on without a pin that has gone, and finds a pin of its own folder under a new URL.

Making every point whole was rejected. After the loss of a site the new cluster would have no point until it had fetched and uploaded everything, and each `offsite restore` would stop all points.
It would have deleted little, since points that exist name sources.

## Test

`sim.TestBugNoPointNeedsAFolderThatWasLeft`, `sim.TestBugNoPointRestsOnAPinThatHasGone`.

## Cost

After a move, the first point waits for the fetch. So do points after the restore of a backup that names a left folder. The status lists a left folder until the next collection.
