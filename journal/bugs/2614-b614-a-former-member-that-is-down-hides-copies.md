# B614: a former member that is down hides the other copies

## How it showed

An independent test of [B602](2602-b602-an-outage-in-a-drain-hid-sound-copies.md)'s fix. Three nodes were off for 25 s while they were drained onto slow new ones, and the drains were then cancelled.
When the volume's former member died, scans failed for 307 s, though the two other old nodes ran with whole copies. No row was lost. The bug is older than that fix.

## Cause

Readers ask only a volume's members and its one former member. `recallFormer` does not replace a former member that cannot be listed until it counts as gone, after `--lost-after`.

## Fix

Readers turn to every node in `Volume.Former`, which is now a list: see [1152](../1152-a-list-of-former-members.md).

## Test

`sim.TestBugAFormerMemberThatIsDownHidesTheOtherCopies`, which was the expected failure.

## Cost

None.
