# B1351: a source's drops kept times from before a stale backup

## How it showed

An independent test of B1263's fix, in four ways. A site backed up a table that had missed a drop at another site, dropped the table, and followed again. The restore of that backup brought the device back and listed no drop.
The table was a replica whose follower was down, or a former source that failed back from a third site, from a site that ran 0.2.0, or from a table that had been restored since its promotion.

## Cause

The source chose which of its drops counted as landing now: those since its own promotion. It cannot know how stale the other site's table was.

## Fix

The site that asks counts every drop that is new to it as landing now. The source no longer sends times of landing.

## Test

`sim.TestBugAReplicaThatBeginsAnewIsToldOfTheDropsThatItMissed`, and the scripts that showed it, which alone have three sites and 0.2.0.

## Cost

A restore of a backup from before a first copy lists all of the source's drops that were new to this site, also old ones that the backup has had.
