# B614: a former member that is down hides the other copies

## How it showed

An independent test of [B602](2602-b602-an-outage-in-a-drain-hid-sound-copies.md)'s fix. Three nodes were off for 25 s while they were drained onto slow new ones, and the drains were then cancelled.
When the volume's former member died, scans failed for 307 s, though the two other old nodes ran with whole copies. No row was lost. The bug is older than that fix.

## Cause

Readers ask only a volume's members and its one former member. `recallFormer` does not replace a former member that cannot be listed until it counts as gone, after `--lost-after`.

## Fix

**It is open, and none was built.** The short way is to replace a former member as soon as it cannot be listed. But nothing then says which files only it has, and once it is back it is recalled only if it has all that its successor has.
So a mere restart could hide files for as long as the copying takes. The better fix is a record with room for every node that has left, which changes its format.

## Test

`sim.TestBugAFormerMemberThatIsDownHidesTheOtherCopies` is the expected failure.

## Cost

None.
