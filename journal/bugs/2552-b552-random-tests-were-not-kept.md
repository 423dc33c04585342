# B552: random tests that held were not kept

## How it showed

A reading of the tests listed them as K86. [Entry 987](../987-the-check-of-carried-logs-and-quotas.md) and [entry 983](../983-the-check-of-the-offsite-copy.md) describe their runs.

## Cause

They were written for one check, and found nothing.

## Fix

They are written again. Each catches a planted bug, and `test/sim/mutants` plants the first three in CI.

| test | planted bug | passed |
| --- | --- | --- |
| `sim.TestCarriedWritesOutliveRandomFaultsAndAPowerCut`. A quarter of its trials have a large cluster, so it stands for the test of deputies too | A carried record is acknowledged before its sync. | 400 trials: 547,614 writes acknowledged, 6,114 refused and 20,492 unknown |
| `sim.TestASizeLimitThatComesAndGoesAppliesNoRefusedWriteAndLosesNoOther`, with faults | A write that is refused for a full table is applied. | 300 trials: 237,468 acknowledged, and 214,616 over the limit |
| `sim.TestThreeSitesInARowNeedNoFolderThatTheyHaveReleased` | A folder that is still needed is released. | 100 trials, and over 300 in two earlier forms that had only short histories |
| `e2e.TestLimitsThatComeAndGoApplyNoRefusedWriteAndLoseNoOther`: a rate and a size, with TLS and five ways to write | A write is applied before its token's rate is judged. | 11 runs, of about 500 judged writes each |

Two earlier planted bugs, in what the leader takes a source to be needed for, were not caught. The deletion of a pin looks at the points once more, so they did no harm.

Not written again:

- The sites restore no single tables from their own points. `sim.TestATableIsRestoredAsItWasBeforeAMistake` does, without faults.
- The token that may only read. The tests of rights try every call.
- The reads against an older program, which checked one change of speed. `clustertest.TestAClusterAgreesWithAMap` and `bigtable.TestSameAnswersAsGooglesEmulator` compare random reads with references of their own.

K86 also says that three faults of `test/promises` never showed their bugs (B17, B50, B54). That was not looked into.

## Test

Those above. `sim.TestSchedulesThroughRelays` shares their loop over seeds, and has the same counts and checks.

## Cost

In CI about 20, 10, 30 and 12 CPU-seconds, going by single trials. Two more planted bugs need a build each.
