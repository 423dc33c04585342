# B459: one late answer refused the removal of a master

## How it showed

On a crowded machine, under the race detector, `e2e.TestMastersAreAddedReplacedAndRemoved` was told that one of three running masters was down.

## Cause

By reading: each master had one second to pass one probe, and a miss was final.

## Fix

If the masters that hold leases would be a majority, the leader asks them all again, for as long as a lease lasts. Only the answers of one round count together.

## Test

`accidents.TestBugOneLateAnswerRefusesTheRemovalOfAMaster`.

## Cost

Beside a master that has just died, the refusal comes up to a lease later.
