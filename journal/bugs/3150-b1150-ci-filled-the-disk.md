# B1150: CI filled the disk with Go's cache

## How it showed

CI refused a change with "no space left on device". A review of the design then measured a whole run of 043d5399 with cold caches: 29 GiB at its peak, of which 20 stayed. Another run began with 9 GB free, and lost 358 jobs ([1670](../1670-every-fake-clock-gets-the-seeded-runtime.md)).

## Cause

Each planted bug compiles its package and all that import it, and Go keeps those for five days. That was 10 GiB a run, which no other commit can use. The runner never looked at the disk.

## Fix

- The planted bugs, and the builds on the seeded runtime that they start from, have a cache in the run's folder. It is deleted before the first test with a real clock.
- A whole run wants 36 GiB, and a part of one 4 GiB. With less, it removes entries that have been unused for two hours, and if that is not enough, empties Go's cache.
- If disk is still short, it warns and goes on. The review's patch stopped there, but the need is an estimate, and a refusal is as bad as a failure.

A run that is killed with SIGKILL still leaves its folder. The warning says where.

## Test

`TestBugGosCacheFillsTheDisk`, `TestATrimTakesTheOldestOutputsAndNoneThatMayBeInUse` and `TestPlantedBugsAndWhatTheyStartFromHaveAScratchCache`, in `test/ci`.

## Cost

A run with planted bugs always compiles the seeded runtime from cold. Without the race detector that took 285 CPU seconds, where 155 are recorded.
