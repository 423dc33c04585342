# B383: a clone hid, and later collected, a point that the other had confirmed

## How it showed

It was K7, known from reading. A simulation put a clone's point into the folder during a round, and after writes of points had failed. Both times the cluster confirmed its own and went on. A restore no longer found the clone's, and the collector would have deleted it.

## Cause

Only the first point of the listing was judged, and any lower number than the record's passed for the cluster's own. But two clones give out the same numbers, and each failed write uses one up.

## Fix

The record keeps the tokens of the points that it has yet to see. Every point above the last that it has seen must have one of them: before a round, after its write, and before a sweep deletes objects. A leader that finds another after its write deletes its own, which it has not confirmed.

`tern offsite start` remains a person's word that the other cluster has stopped.

## Test

`sim.TestBugNoPointHidesOneThatACloneHasJustConfirmed`, `sim.TestBugAClonesPointIsNoticedAfterWritesThatFailed`.

## Cost

Two new fields in the record, and one more read of it in each round.
