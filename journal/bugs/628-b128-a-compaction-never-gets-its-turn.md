# B128: a compaction never gets its turn at a tablet that keeps merging

## How it showed

In a review of B74 in the simulation, a client kept writing and flushing one tablet, with merging limited to 16 KiB/s. A `compact` with no deadline was still waiting after 25 minutes.

## Cause

`reserveAll` polled for a moment when the tablet had no other merge. `compactInBackground` reserved the tablet again as soon as one ended. The master counts the running order as progress.

## Fix

The right to compact a tablet is now a channel (`merging.turn`), and the polling is gone. An order waits at the channel, and a background merge only tries it.
So the right passes straight from the merge that ends to the order, and the tablet is not left idle in between.

## Test

`sim.TestBugACompactionNeverGetsItsTurnAtATabletThatKeepsMerging` failed in 4 runs of 4 without the fix. With it the call takes 2 minutes there.
The test now also requires that the call succeeds, and that no write waits for over a second.

## Cost

As always, a tablet has no other merge while it is compacted whole. That now also happens to a tablet that is written faster than it can be merged, and its writers are pushed back meanwhile.
The test's client writes twice as fast as merging may go. Over 6 minutes, in 4 runs each, it had these results. No write waited over 41 ms.

| | writes taken | refused | longest series of refusals |
| --- | --- | --- | --- |
| before, with the order waiting | 67 | 110 | 36 s |
| after | 76 | 100 | 100 s |

Each tablet has one more channel.

## Second review

Nothing broke. In 50 simulated runs of 40 s, three callers compacted one table, some with short deadlines, while it was written, flushed, split, merged, moved, cleared in part, dropped and made again.
After each run, three more compactions at once all succeeded. The test passed 60 times with random seeds, and failed 3 times of 3 without the fix.
