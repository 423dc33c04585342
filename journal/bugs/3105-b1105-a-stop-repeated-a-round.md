# B1105: a bridge that was stopped in order left rows uncommitted, and exited with 0

## How it showed

An independent test of the manual sent SIGTERM to a bridge whose token had a limit. It left 11,525 rows written and 4,096 committed, and 732 erased rows came back.

## Cause

The bridge went on beginning rounds of any size for 5 s, and then dropped the one that it was in. A failure of the source dropped it at once.

## Fix

It begins rounds for 2 s, and finishes the last for as long as the cluster acknowledges anything. A failure of the source stops it in the same way. If rows are left that it could not record, it says so and exits with 1. See [the design](../1721-a-bridge-ends-between-rounds.md).

## Test

`ingest.TestBugBridgesWithALimitedTokenStopAndShareBetweenRounds`, `sim.TestARoundThatIsNeitherCommittedNorRecordedIsWrittenAgain` and `bridge.TestRoundsShrinkOnlyUnderATokensLimit`.

## Cost

A stop can take over 5 s at a slow cluster. One while the cluster is down can exit with 1.
