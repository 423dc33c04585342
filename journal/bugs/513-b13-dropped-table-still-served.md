# B13: a table that "did not exist" was still served

## How it showed

A caller hung up on `DropTable`. Describe, list and a second drop said that there was no such table. For seconds, or for as long as no master led, it returned rows and acknowledged writes.

## Cause

The stage `Dropping` was reported as "not found", though it is set before any server is told. The repeat of the drop therefore did nothing.

## Fix

A table is "not found" only once its record is deleted, which is after every server has forgotten it or has been fenced. Until then every call that names it waits or is told to try again,
and a repeated drop finishes the work. So does the leading master, at once when the caller hangs up, and at the start of its term.

## Test

`TestBugDroppedTableStillServes` and `sim.TestBugATableThatIsSaidToBeGoneIsNotServed`.

## Cost

While a drop is unfinished, its table cannot be described, and those who may see it cannot list tables. That lasts for as long as no master leads, the catalog is not served, or a dead server cannot be fenced.
An older node still answers "not found" too early, until it is upgraded.

## Second review

Under the race detector `TestBugDroppedTableStillServes` ran out of its two minutes after 386 rounds: most drops were cancelled before they began, and each table that was left slowed the next rounds.
Each round now drops the last one's table, and has a time limit of its own. The rounds and the checks are the same, and all 1,500 took 78 s. The changed `TestClientsSeeOnlyTablesThatAreReady` is stricter than it was.

That test is now among the slow ones. It still fails without the fix, in three runs of three. The faults of B4's review were also dealt at the steps of a drop, and no write was acknowledged once the table was said to be gone.
