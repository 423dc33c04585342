# B105: fault tests had been made looser, and no random fault lasted over 12 s

## How it showed

A review of the tests found that the schedules met none of the timers behind B50 to B59, and that a given triple of faults had become 19% rarer.
The limit on a memtable with one cell had gone from 512 bytes to 1,024. With the old limit the test failed, at 792.

## Cause

The schedules' faults all end soon, and service is required only afterwards. Their number grew with the square of the kinds of fault, and each schedule draws three.

The memtable had come to count its own struct, of 384 bytes. It also counted its first marks twice, and began with room for two cells and four entries.

## Fix

`sim.TestLastingFaults` strikes up to one master, one server and one storage node of a cluster under load. Each is turned off, paused or frozen, loses its disk, or is cut off in one direction or both
from any of the other nodes and etcd. While the faults last it requires:

- that every tablet serves within 60 s, again a minute later, and again after a sound server has crashed;
- that a table can be made, compacted and dropped, and garbage is collected;
- that no sound node is fenced or declared lost, and nobody is told to accept a loss.

Afterwards the usual checks run, and the status must ask for nobody. No cut has a client at one end.

It found [B119](619-b119-a-deaf-node-kept-its-lease.md), [B120](620-b120-a-server-without-etcd-misdirected-clients.md) and [B121](621-b121-a-server-kept-a-catalog-it-could-not-change.md).

The number of schedules in `sim.TestSchedules` now grows with the cube of the kinds of fault.

The memtable's struct has 352 bytes, the marks count once, and it begins with room for just its first cell. That makes 512.

The race detector runs every fixed scenario that is not marked as slow, and all sixteen lasting schedules. It has one thread here, so `.ci/run race` gives each test a process,
on a quarter of the cores and at the lowest priority. At first it ran only one scenario in sixteen; that share and `-all-scenarios` are gone.
Four tests of `clustertest` have their full size under the detector again: the increments, the row of a million cells, the 2,000 tablets, and the idle tablets, with a fifth of a goroutine each.

## Test

`sim.TestLastingFaults`, `memtable.TestBugASmallBufferMissesItsOriginalLimit`, and with `-race` `sim.TestBugTheRaceDetectorLeavesOutMostScenarios`.

## Cost

Sixteen schedules with fixed seeds, of about a second each. `-runs` takes random seeds. `sim.TestSchedules` runs 23% more. Two more small allocations in the life of a memtable, not measured.

Under the detector the simulation takes about 3,300 CPU-seconds, and its longest tests 215 each. Adding up the measured times in CI's order gives 520 s for eight processes,
beside other tests that take 760 s. The four tests of `clustertest` take 120 CPU-seconds together. The whole step was not timed.

## Second review of the memtable

Its test fails with the fix undone, at 792 bytes. The rest is from reading: the pools ignore the new small slices, and the one counter that can now overflow, of point reads, only chooses a layout.
The named constant in `sim.TestSchedules` had the old value.

## Second review

400 fresh seeds of `sim.TestLastingFaults` had three failures, each a real fault: one of [B55](555-b55-a-leader-missed-the-storage-nodes.md) and two of [B56](556-b56-the-masters-missed-the-catalog.md).
With those fixed, their seeds and 350 more passed. The sixteen fixed seeds passed twelve times over.

The test that stood for the race detector's scenarios only checked a constant, and is gone. The detector now runs a share of them, in about 90 s of one core. No test guards that share.

Every test in `detours_test.go` was seen to fail with its part of the fix taken out, or its condition turned round.

## Third review

The tests were read against the list of those made looser. Without the race detector their counts and limits are back. Two checks were dropped when behaviour changed on purpose, and stay so:
that a leader cannot set the watermark back, and that a folder refuses a second cluster.

Open at that review, under the race detector: `onStage` ran one scenario in sixteen, and `onClocks` none, even with `-all-scenarios`.
The largest tests of `clustertest` had a quarter of their size and four times the patience, and an idle tablet could have half a goroutine, not a fifth.
Nor has this review shown a cure for the `e2e` tests that ran out of time on busy cores ([337](../337-more-tests-that-failed-by-chance.md)).

## What is still looser under the race detector

The trials at full size shared four cores with other tests.

| what | under the detector | why it stays |
| --- | --- | --- |
| `sim.TestEveryStep` | none of the fixed blows at each message of a split, move and merge | Tried. The 1,000 blows took 2.5 CPU-seconds each, in one process. Stopped after 40. |
| the simulation's random trials | a budget of 8, not 64 for each core | `sim.TestSchedules` takes 120 CPU-seconds as it is. More was not tried. |
| `clustertest.TestAClusterAgreesWithAMap` | 300 steps, not 1,200 | Tried. It had not ended after 150 s. |
| every test of `clustertest` | ends a hang after 8 minutes, not 2 | Not tried. One test needs 100 CPU-seconds, and has run out of time before. |
| `bigtable.TestWideRowIsStreamedAndStartedAgainAfterAFailure` | a tenth of the cells | Tried. It had not ended after 90 s. |
| `bigtable.TestLargestCell` | a tenth of the bytes, and no cell that is too large | Tried. Alone it passed in 28 s. It was not tried beside the package's other clusters, which share its process and have leases by the real clock. |
| `bigtable.TestSameAnswersAsGooglesEmulator` | 100 steps, not 1,000 | Not tried. |
| the reductions of `clustertest`, two tests of cancellations in `bigtable`, and three of the simulation | fewer rounds, callers or cases | Not tried. |
| `archive.TestACopyHoldsWhatTheBackupDoes` | cells of 100 KiB, not 5 MiB | Tried. It passed in 95 s, where the whole package takes 17. |
| four tests of memory in `e2e` | skipped | The detector multiplies memory, and slows their writes. |
| the tests of `continuity` that write thousands of stamps | skipped | They have one goroutine. Not tried. |
| tests that call `testkit.Slow` | skipped | They take minutes without it. |

None was restored. The simulation cannot be: without the detector, `TestSchedules` and `TestEveryStep` take 7,000 CPU-seconds, and with it a trial is about eight times dearer.

CI makes every one of these checks at full size, and with its plain limits, without the detector. `ci.TestEveryTestRunsInFullWithoutTheRaceDetector` requires such a job for each test of the module, with the simulation's whole budget.
So all that is given up is a race that shows only at full size. That test replaces `sim.TestBugTheRaceDetectorRunsFewerTrials` and `clustertest.TestBugTheRaceDetectorHasFewerStepsAndMorePatience`, expected failures that only compared constants.

## The skips that were added since 7b6468c

One test ran in no step of CI: `accidents.TestBugOneTablesAdminFillsEtcd` ([B18](518-b18-a-full-etcd.md)) waited for a variable that nothing set. It is now a slow test of step `bugs`.
It passed in 210 s, but on busy cores made only 3,185 changes, too few to reach the old quota. Its twin in `e2e` makes up to 9,000, and did run.
Step `bugs` also hid skipped subtests, and now prints them.

| skipped without | runs in step |
| --- | --- |
| `TERN_SLOW` | `bugs`, which finds every call of `testkit.Slow` |
| an old build whose storage nodes save the records | `accidents`, with 7b6468c. It skips in `bugs`, which has 54a231f |
| `strace` | `race`, which installs it |
| Linux, or `/proc` | `test` and `bugs` |
| root, the right to mount, or `/dev/shm` beside a disk | `test` and `bugs`, on a machine that has them. Elsewhere they still skip |
| a run without `-short` | `accidents` |
| a run without the detector | `test` |

Six tests skipped if they missed their case or their setup. Now they fail. One had begun to skip in every run tried: of 1,500 drops that were interrupted within 1.5 ms, none had begun.

- `TestBugDescribedRuleIsNotInForce` and `TestBugDroppedTableStillServes` hold the master when etcd has taken the table's record, and strike then. They still try random moments too, which for a drop now count from that record.
  The second could not fail, since it read with the client that had dropped the table and so forgotten its tablets. It now reads with another. Both fail if a description does not wait for the change.
- `TestBugServersOfAnEarlierVersionApplyWritesThatWereGivenUp` starts the old cluster outside its expected failure, which would hide that it did not start.
- `TestBugPatternSizeOverflow` sizes its pattern by the limit. `TestBugALeaseHasNoChecksum` fails if it does not find the lease in etcd's file.
- `FuzzCallsAreChargedForWhatTheyHold` fails if the filter of a seed does not compile.

## Review of running every scenario

No limit became looser, and no test stopped running. The limit on idle goroutines is 200 as before without the detector, now for 1,000 tablets with it too.
The step `race` was run with stand-in programs, for `sim` and for `clustertest`. It failed when one test failed, failed late, exited as the detector does or was killed, and when the build or the listing failed.
The 16 tests that the simulation had then gained since 08f3583 passed under the detector on shared cores. `TestManyWritersRaiseNoAlarm` took 41 s, and no other over 11 s. The whole step was not run in this review.
