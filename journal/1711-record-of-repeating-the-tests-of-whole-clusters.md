# What was repeated of the tests of whole clusters

This covers `test/clustertest`, `test/e2e` and `test/accidents`: 489 tests, of about 5,500 CPU seconds a round. We had five cores for 100 minutes, on a machine whose load was mostly 130 to 230.
So no run was on a quiet machine, and the aim of 100 quiet and 100 crowded runs of each test was not reached.

## With the real clock

| tests | code | how | runs | failed |
| --- | --- | --- | --- | --- |
| The 15 that were new or changed since 043d5399, and 15 that a review of the design had listed as likely to fail | 301b5107 | 4 each, four at once, mostly beside builds | 120 | 1 |
| The 368 that take under 10 CPU seconds | 301b5107 | 2 each, eleven at once, beside builds and simulations | 736, with 2 skipped for want of SeaweedFS | 0 |
| 9 that take 10 to 30 CPU seconds | 51d940f1 | once, eight at once | 9 | 0 |
| 28: those of the first row that still have the real clock, but for the siege, and six newer ones | 51d940f1 | 9 or 10 each, three at once, beside a whole run of CI | 273 | 0 |
| The three tests of the heap, before their change | 301b5107 | 2 each | 6 | 0 |

No failure in 14 runs of a test rules out only rates above about one in five. Together, 1 failure in 1,142 runs does not show the rate that CI needs, which is under one in 32,000.

Not repeated: most tests that take over 10 CPU seconds. Of the review's list those are `TestChaos`, `TestPrometheusAlertsInEachFaultAndNotInADrain`, `TestBugSwollenLogDelaysRecovery` and `TestBugBackupsDrownEtcd`. None of the above ran under the race detector.

## With the fake clock

| tests | seeds | seeds under the race detector | failed |
| --- | --- | --- | --- |
| Pushback | 1,000, and 300 in its final form | 100 | 0 |
| The idle tablet | 100 | 100 | 0 |
| The ten others of [1710](1710-tests-of-rates-and-pauses-get-the-fake-clock.md) | 100 each | 1 each | 0 |

## Failures

- `TestThousandsThatNeverReadNeitherFillMemoryNorStarveOthers` failed 1 run of 4: neither honest client finished a round in its 12 s. It shared five cores with three other tests and a build.
  [336](336-why-the-siege-test-failed.md) found the same on a share of one core, since the 4,000 hostile connections come at a fixed rate. CI gives it eight cores of its own. It needs the kernel's sockets, and a longer wait would be a looser test, so it is unchanged (K75).
  Later, alone on the five cores, it passed 3 runs of 3 with over 400 rounds for each client, and at most 1,234 of its 1,728 MiB.
- In a whole run of CI, `TestChaos` failed under the race detector: [B1161](bugs/3161-b1161-four-raced-clusters-on-eight-cores.md).
- In another, `TestAttacksByAClientGetErrorsAndHarmNobodyElse` failed, and not by chance. Its hand-made frames still had version 7 of the protocol, and so did those of the siege, which passed. With version 8 it passed 5 runs of 5.

## Close calls

| test | took, of 60 s | |
| --- | --- | --- |
| The set-up of `TestBugStrayStoreThatComesWithTheRestartBlocksIt` and `TestBugStrayStoreWithALostStampBlocksTheRestart` | 30.7, 30.8 and 32.0 s | So even that it looks like a fixed wait. We did not find which. |
| `TestThreeMastersComeBackFromTheSavedRecords` | 33.2 s | Once, among eight tests on five cores, beside a whole run. |

## Verdicts that still rest on real time

- `TestReadsThatWaitForTheBucketLeaveRoomForOthers` has 3 s for three calls, since the store's own timeout then frees the places (K73). The simulation has no bucket for a cluster's own files. It passed 14 runs of 14.
- The two tests in `row_locks_test.go` hold a lock by computing, which takes no time on a fake clock.
- The tests of floods and long handshakes have 8 and 9 s, below the ports' own timeouts.
