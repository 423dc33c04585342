# B1106: a bridge that exited at bad messages wrote its round again

## How it showed

An independent test of the manual sent 500 good messages and 1,000 bad ones. After the exit, an erasure and a correction were undone, with either broker.

## Cause

The run of bad messages was counted after the round's rows were written, and before its commit.

## Fix

The run is looked for first, and the round ends before it. If servers' refusals complete a run, the round is finished and committed before the exit. A message that is too large for a dead letter gets a round to itself.

## Test

`ingest.TestBugAnExitAtBadMessagesLeavesNothingToRepeat` and `bridge.TestBugARoundEndsBeforeARunOfBadMessages`.

## Cost

A run that servers' refusals complete is set aside up to the round's end, which can be more than `--max-bad`.
