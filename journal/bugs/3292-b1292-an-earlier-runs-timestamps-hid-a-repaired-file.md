# B1292: an earlier run's timestamps hid a repaired file's cell

## How it showed

An independent test of B1256's fix. A file without timestamps got a bad line in the second run, and was mended in the third. Its cell then hid a later file's, with exit code 0.

## Cause

The second run's repair of the later file counted as if all its cells had new timestamps, though it wrote few or none. The third run wrote the earlier file with timestamps that the second had reserved.
A file that broke off and went on with its reservation did the same.

## Fix

A listed cell has both the run that wrote it and the one that reserved its timestamp. The first is compared with the later file's last repair, and the second with that file's own timestamps.

## Test

`transfer.TestBugACellWithTheTimestampOfAnEarlierRunHidesNoneOfARepairedFile`, `TestOfFilesThatKeepChangingTheLaterWins`, and the script that showed it.

## Cost

4 more bytes for each listed cell.
