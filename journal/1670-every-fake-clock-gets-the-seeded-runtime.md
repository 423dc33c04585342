# Every test with a fake clock gets the seeded runtime

## Problem

CI has over 5,000 jobs, and fails if one does. So a test that fails once in a hundred runs is one too many, and no single run shows it. Three such tests were found by repeating.

| test | rate | cause | change |
| --- | --- | --- | --- |
| `TestAnIdleTabletCostsUnder8KiBAndNoGoroutine` | 3 of 16 | New fields had brought a tablet from 8,070 bytes to 8,180. The limit is 8,192, and the noise is 50. | The product. `keys.After` no longer doubles a key's room, and the indexes of finished files are trimmed: 7,850 bytes. `Job.Bytes` copied every candidate's slices, and that garbage gave readings of 11,500. With eight copies of the test on crowded cores, a quarter of the readings are still too high. CI gives it cores of its own. |
| `TestBugInitThatWaitsOnAStrayMasterStopsNobody` | once, then 0 of 16 | [B1095](bugs/3095-b1095-a-stray-master-had-its-turn.md) | The product. |
| `TestANameIsAppliedAtMostOnceAndItsSenderIsToldTheTruth` | 6 of 400 | The model wanted an outcome to be known for 10 s from the attempt's start. The promise is 10 s from the name's end, which a delayed reading of the clock puts earlier. In all six, 10.8 to 11.2 s had passed since that. | The model goes by the name's end. For most attempts that is later, and so stricter. |

The third has a fixed seed and a fake clock, and still took another path at each run, since Go's scheduler chose the order. There are 333 such tests outside the simulation.

## Options

| option | cost | what it leaves |
| --- | --- | --- |
| Repeat them all until the rare failures are out | About 100 CPU seconds a round, and 300 rounds to see a rate of 1% with any certainty | Every change begins it again |
| Run a failed test again | None | It hides real bugs, and is forbidden for fault tests |
| Give them the simulation's runtime | A second build of 56 packages, with and without the race detector | The gate sees one order of goroutines, and one thread |

## Choice

The last. All 314 that were tried passed at once, with no edit, and two runs of each printed the same lines. `.ci/run search`, `-stock`, `-quick` and a plain `go test` still run them on Go's own runtime.

Waits on the real clock now log "a close call" when they take over half of their limit. The stray master had shown in that way for long before it failed.

## Wrong guess

That `TestTheOffsiteRunbook` had hung by chance in a run in which the disk filled, since no job near it had failed. It passed 128 times of 128. With under 3 GB free it hangs every time:
the storage nodes keep their headroom, and so never fetch the copy. That run began with 9 GB free, and lost 358 jobs.
