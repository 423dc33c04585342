# B600: a leader's pause was counted twice, and cells expired early

## How it showed

A sweep of `sim.TestExpiryUnderRandomPauses` after [B593](2593-b593-a-pause-was-taken-for-a-stall.md) (seed 318211248885). The masters and servers were paused for 2.3 s, and a cell from before an earlier outage had gone 0.5 s before its limit.

## Cause

The oracle was right. The pause fell between two readings of one round. A later reading proved it, and the run count gained it. A witness that had been read earlier was then recorded against the new count, so in the next round it proved the pause again.

The latest wall clock bounds a gain, which usually hides this. It does not if one clock is fast, or if the time has just followed the paused machines back.

## Fix

In a round in which the run count has gained, a witness is credited with the gain only as far as it has shown it. One that was paused too is put right a round later.

The first fix left out a term's first round, and those in which timestamps wait, since their gain is the time between terms, which every new witness must carry. A unit test then showed the pause counted twice in both, also by the next leader.
No reading tells that time from a pause, so the rule now holds in every round. The leader's own machine is credited in full, since its uptime cannot prove its own pause.

## Test

`clustertime.TestBugAPauseBetweenTwoReadingsIsCountedTwice`. With the simulation's pause aimed at a round, after an outage, 17 trials of 60 lost a cell early, and none of 180 with the fix.
A first try without the outage showed nothing: the move back then delays the cell by as much.

`clustertime.TestBugAPauseAtTheStartOfATermIsCountedTwice` has the other rounds: all six cases were ahead by the pause. `clustertime.TestANewWitnessCarriesTheTimeBetweenTerms` bounds the cost.

## Cost

One field in the leader's memory.

Another machine that has booted or been paused between two terms is a full witness only from the next round on, about a second later. If the term ends in that second, and only such machines run on, they prove too little of the next gap.
The time then follows the clocks after 30 s, and cells expire late by the difference. That was reasoned, and not tried.
