# B1151: Builds ran beside tests that have deadlines

## How it showed

A review of the design ran all of CI on 043d5399, and Google's `TestIntegration_Admin` failed. It has 2 s for some twenty calls, and ran beside 38 links, 23 planted bugs and 15 simulations, at a load of 300. On three busy cores it failed 4 times in 6.

## Cause

To save minutes, `compat` had been given a set of cores in place of the machine ([1161](../1161-a-gate-of-fifteen-minutes.md)). That kept away only other tests with a real clock.
Builds and planted bugs ran on every core at a low priority, which does nothing about the gigabytes that they write. The same held for all 1,600 jobs with a real clock.

## Fix

A run has phases: builds, a flush of the disk, tests with a real clock, and `compat` alone. [1700](../1700-phases-of-a-run.md) has the options.

`compat` also fetched from three registries and built its programs while it ran, for the second time in each run. It now takes what its preparation has made.

## Test

`TestBugBuildsRunBesideTestsThatHaveDeadlines` and `TestSimulationsDoNotHoldUpTheBuilds`, in `test/ci`.

## Cost

A model of the queue gives three to five minutes more for a whole run. A run of a few tests waits for its last link.
