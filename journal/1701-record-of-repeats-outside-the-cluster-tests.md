# Record of repeats, outside the tests of whole clusters

`.ci/run repeat` was run on the tests that are new or changed since 043d5399, but for those of `test/clustertest`, `test/e2e` and `test/accidents`. It had four cores of a busy machine, and about 35 minutes.
**Most tests got far fewer than 100 runs,** so a failure of one run in a hundred may well remain. None ran under the race detector.

| what | commit | tests | runs | runs of a test: least, median, most | failed |
| --- | --- | --- | --- | --- | --- |
| real clock, of up to 2.5 CPU seconds or with no recorded cost; quiet | b708d754 | 177 | 10,817 | 5, 79, 100 | 0 |
| the same, crowded | b708d754 | 177 | 4,381 | 5, 24, 44 | 1: [B1152](bugs/3152-b1152-a-server-that-had-just-left-was-in-neither-count.md), in the product |
| fake clock, outside the simulation; a seed for each run | b708d754 | 73 | 5,237 | 5, 100, 100 | 0 |
| those of the bridges, `tern bench`, imports, etcd, files and the gateway, with the dear ones; **quiet only** | 78dfd7d3 | 82 | 2,424 | 1, 2, 100 | 0 |
| the simulation, with seeds from 5001 in steps of 10,000 | 96713325 | 160 | 2,253 | 1, 10, 47 | 1: [B1153](bugs/3153-b1153-a-test-took-a-dead-server-for-its-successor.md), in the test |

"Quiet" cores also ran simulations at idle priority, and the last two lines ran partly beside a whole run of CI. In the fourth line 40 tests ran only once, and in the fifth 26. Both were stopped early to leave the cores to that run.

Not repeated: 13 tests of the simulation that cost over 12 CPU seconds, the dearer models of `internal/lsm` and other packages, `test/sitecheck`, which skips itself, and tests that came after those commits.

A review of the design had named the 30 tests likeliest to fail by chance. Those outside the three packages had these runs, which are among the above, and no failure:

| test | quiet | crowded |
| --- | --- | --- |
| `TestBugManyCancellationsStopTheirConnection` | 12 | 5 |
| `TestCallsThatWereNeverSentAreRefusedUnderACodeThatIsRetried` | 62 | 5 |
| `TestARemovalDoesNotWaitForABlockedStream` | 25 | 5 |
| `TestListingAndDeletingSeveralPages` | 25 | 5 |
| `TestBugSharedCallWaitsForAnotherRowsLock` | 10 | 5 |
| `TestBugACopyThatHasSplitIsRefusedItsLargeRules` | 1 | 0 |
| `TestBugScriptMasterReturnFencesServers` | 1 | 0 |

`compat`, which has the other two, passed its one run, on four cores.

## The 2,048 trials

Before the budget was raised ([1700](1700-phases-of-a-run.md)), as many of its trials were run as there was time for, on 2e63b6f0. About 2,970 passed, and none failed.
They were all those of 21 of the 26 tests that take a share of the budget, and 11 of the 32 parts of `TestSchedules`. Not finished: the vault's schedules, the two dearest tests of expiry, and that of eras. `TestEveryStep` was not tried.
