# B128: a compaction never gets its turn at a tablet that keeps merging

## How it showed

In a review of B74 in the simulation, a client kept writing and flushing one tablet, with merging limited to 16 KiB/s. A `compact` with no deadline was still waiting after 25 minutes.

## Cause

`reserveAll` polls for a moment when the tablet has no other merge. `compactInBackground` reserves the tablet again as soon as one ends. The master counts the running order as progress.

## Fix

None yet. Background merges could pass over a tablet for which an order waits.

## Test

`sim.TestBugACompactionNeverGetsItsTurnAtATabletThatKeepsMerging` is an expected failure. It failed in 4 runs of 4.

## Cost

None yet.
