# B600: a leader's pause was counted twice, and cells expired early

## How it showed

A sweep of `sim.TestExpiryUnderRandomPauses` after [B593](2593-b593-a-pause-was-taken-for-a-stall.md) (seed 318211248885). The masters and servers were paused for 2.3 s, and a cell from before an earlier outage had gone 0.5 s before its limit.

## Cause

The oracle was right. The pause fell between two readings of one round. A later reading proved it, and the run count gained it. A witness that had been read earlier was then recorded against the new count, so in the next round it proved the pause again.

The latest wall clock bounds a gain, which usually hides this. It does not if one clock is fast, or if the time has just followed the paused machines back.

## Fix

In a round in which the run count has gained, a witness is credited with the gain only as far as it has shown it. One that was paused too is put right a round later.

A term's first round, and those in which timestamps wait, are as before: their gain is the time between terms, which every new witness must carry. A pause within the milliseconds of such a round could still be counted twice. That was reasoned, and not tried.

## Test

`clustertime.TestBugAPauseBetweenTwoReadingsIsCountedTwice`. With the simulation's pause aimed at a round, after an outage, 17 trials of 60 lost a cell early, and none of 180 with the fix.
A first try without the outage showed nothing: the move back then delays the cell by as much.

## Cost

One field in the leader's memory.
