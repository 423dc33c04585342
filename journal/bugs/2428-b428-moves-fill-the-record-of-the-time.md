# B428: moves fill the record of the time

## How it showed

It is what [B389](2389-b389-pauses-filled-the-record-of-the-time.md) left of K51. By the size of a step, about 7,000 outages of all machines or settings of the clocks fill the record: twenty years at one a day. No step could then be published.

## Cause

Each leaves a `move` and a `known`, and an age limit that is set later may reach back to any.

## Fix

`Record.FoldMoves`, from cluster version 6. To drop a move at once lowers the cutoffs after it, which revives cells, and to date it earlier expires them early.
So beyond 1,024 moves, a `span` step covers the two that are nearest for their age. A cutoff that reaches it waits there, and then leaps to its end.
The first move goes once every cutoff that was inside has left, and has passed the highest timestamp that the span had. That changes no result of `Highest`, so nobody need know which counts of steps the tablets have, and moves back can go too.

A `pause` cannot serve as the span: it would be folded with other pauses, and make fresh cells weeks late. What cannot go is [B572](2572-b572-moves-back-fill-the-record-of-the-time.md).

## Test

`registry.TestBugMovesFillTheRecordOfTheTime` was the expected failure. It built its steps by hand, and now makes 10,000 moves as a leader does.
`clock.TestFoldingMovesRevivesNoCellAndExpiresNoneSooner` compares a folded record with a whole one. It passed with 2,000 seeds, and failed for each of five conditions that were taken out. No simulated or real cluster has made so many moves.

## Cost

Timestamps within a span are late by up to its length. A dropped offset no longer counts as one that the cluster has had, so a return to it may need `tern confirm-time`. A cutoff walks the steps once more.
