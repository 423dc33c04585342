# B1131: choosing a merge takes cubic time

## How it showed

An independent test of the limits flushed a tablet 1,500 times, with pushback off and merges held back. From about 400 files on, its server did not answer the master, and it stayed so after the settings were put back.

## Cause

The planner tried every pair of bounds, and each try went through the slices between them. The server's report waited for the plan.
A change for speed had since stopped the copying of slices, and the case passed. But the time was still cubic, and worse in a tablet with time windows, where each slice was looked up in a list of those to skip.

## Fix

A merge may begin and end anywhere among a group's newest 64 slices, and at about 16 places among the others. That is at most 3,300 tries, and no change for a tablet of the usual depth.
The dear test, whether a merge may skip its slices, now comes last, and the lookup is a binary search. A report takes the last plan of a tablet that has over 256 slices.

The bound on tries alone left 13 s for one plan of 1,500 slices in five windows. With the rest it is 0.44 s, and 0.02 s without windows (`BenchmarkPlanningADeepTablet`).

## Test

`compaction.TestBugADeepTabletHasAMergeTriedForEveryPairOfSlices`.

## Cost

A very deep tablet may get a merge that is not quite the best.
