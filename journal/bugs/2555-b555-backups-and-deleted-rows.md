# B555: a backup's read and long stretches of deleted rows

## How it showed

A reading noticed that `readBackup` yields none of the marks of B299.

## Cause

It is no bug. A scan is broken off after 5 s of silence. The read of a backup goes on for as long as its server answers probes.

## Fix

None.

## Test

`sim.TestABackupIsReadPastALongStretchOfDeletedRows` has the rows and the slow storage of B299, and passes without any change. Its copy takes 28 s.

## Cost

None.
