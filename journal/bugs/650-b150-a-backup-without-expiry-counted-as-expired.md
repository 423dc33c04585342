# B150: A backup that never expires was listed as expired

## How it showed

Go's listing failed with "invalid expireTime", and the filter `expire_time < NOW` found the backup, so a script that deletes what is due would have taken it.

## Cause

The API left `expire_time` out, which reads as 1970. Bigtable has no backup without one.

## Fix

It is shown as 31 December 9999, at midnight in UTC. The last second of that day would overflow Python's dates in time zones to the east.

## Test

`translate.TestABackupThatNeverExpiresComesAfterAllThatDo`.

## Cost

None.
