# B710: the chaos test rolled back every storage node, and confirmed none

## How it showed

`TestChaos/old_disks` failed in a whole run: after its fourth rollback, no write was taken for five minutes. Alone, on four cores each, six runs of six fitted four rollbacks into their 30 s, and none had ended 13 s after its faults. Nor had two runs of 5206ee07.

## Cause

The schedule of seed 4 rolls back all three storage nodes, if it has the time. It confirmed wiped folders, but not these. In all eight runs every storage node logged that its folder was unconfirmed.
A volume with no confirmed folder waits for a person by design, since that is what a rollout to wrong folders looks like (B213). On shared cores the fourth rollback presumably used to come too late.

## Fix

The schedule leaves the first such folder unconfirmed, and confirms the others once `tern check` passes. So a rollback still falls beside an unconfirmed folder. Its seed, faults, times and checks are the same.

## Test

`e2e.TestChaos`. A second reader agreed that the old test was wrong.

In the same run, `TestBugManyTablesWithLargeFamiliesSwellNodes` met a retryable refusal while its only server was late with a report. It now repeats the call, within the same deadline and limit on memory.

## Cost

Two refilled folders are now unconfirmed together only until the second is repaired.
