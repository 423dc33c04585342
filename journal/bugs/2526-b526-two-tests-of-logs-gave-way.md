# B526: two tests of logs gave way

## How it showed

A reading of the tests found both, which were parts of K84 and K85.

- With three nodes, `wal.TestBugADeadWritersReportCountsAsAWitness` and `wal.TestBugARecordThatMeetsARollHasNoWitness` skipped themselves if a write took 250 ms. So a bug that made it go without a witness passed.
- One case of `sim.TestALogThatLeftANodeOutRecoversWithoutAPerson` had a person.

## Cause

A busy machine can use up the 250 ms. The person was added when the masters' vote became stricter, and the case stayed where it was.

## Fix

The three nodes run on the clock of `testing/synctest`, over a network in memory, and nothing is skipped.

That case is now `sim.TestALogThatLeftANodeOutRecoversOnceTheMastersHaveTheirVotes`. It also requires that the masters wait, and name the node, before the person acts.

## Test

Those three.

## Cost

None.
