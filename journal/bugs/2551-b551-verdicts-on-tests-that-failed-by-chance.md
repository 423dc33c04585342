# B551: verdicts on the tests that failed by chance

## How it showed

A reading of the journal listed failures whose cause was never settled as K68 to K76, and a set-up that is repeated as part of K84.

## Cause

| row | test | verdict |
| --- | --- | --- |
| K68 | `e2e.TestAFullBlockCacheTakesNoMoreHeapThanItsBudget` | The test's. Of 402 readings of an idle server, 9 were nearly 3 MB higher, and no two in a row. Profiles around two of them show the server answering a listing of the catalog. Its garbage counts until the next collection. That this caused the one failure is still inferred. |
| K70 | `s3.TestListingAndDeletingSeveralPages` | The product's, and cured by [B289](2289-b289-requests-cut-off-at-two-seconds.md): a listing may take a minute while the store answers others. It can still fail if the store answers nothing for 5 s, as it should. |
| K71 | `bigtable.TestMergedWritesAreReadBackAmongBusyRowsAndCancellations` | No failure. The test has no limit on its time, and the 25 s were those of the run that repeated it. Its 32 cancelling callers never rest, so the fewer cores it gets, the longer it takes. It takes 4 s under the detector in CI. Not repeated. |
| K72 | `e2e.TestUpComesBackWithItsData`, and the idle tablet | The product's ([B549](2549-b549-a-killed-process-was-slow-to-end.md)), and the test's ([B378](2378-b378-an-idle-tablet-is-measured-amid-noise.md)). |
| K73 | `e2e.TestReadsThatWaitForTheBucketLeaveRoomForOthers` | It needs its cores, and has them in CI. Three copies beside other work on two cores failed 3 runs of 6. Three calls share 3 s, amid 900 callers that keep asking. One run was out of time before its read at the gateway, and in another that read had been let in. In those that passed it took 0.7 to 1.2 s. By reading, the gateway's queue is in order and frees 128 places every 250 ms. No fault of the gateway was found. In six runs of CI that read took at most 0.6 s, and the test passed 12 of 12 runs on six cores of its own. |
| K74 | Google's `TestIntegration_Admin` | Its 2 s are in Google's suite, which runs unchanged. It failed at loads of 80 to 320 on 24 cores. CI runs nothing beside it. Not repeated. |
| K75 | Tests with real processes | The 32 failures came while every sync of the machine took seconds ([760](../760-one-queue-for-all-tests.md)). Leases go by the real clock, so such tests need a core and a disk in time. CI admits them by their recorded costs. Some 600 of them, the newest several times, then made 1,600 runs with up to 30 at once on six cores, and none failed. Two that failed in CI had causes of their own: [B588](2588-b588-an-accepted-loss-shut-out-a-client.md) and [B599](2599-b599-the-healthy-drain-had-two-large-files.md). |
| K76 | `TestWritesThatWaitForAFrozenServerFollowItsTablets` | Go's (golang/go#78156). One thread avoids it. The detector goes by what orders two accesses, and each such test runs with several threads without it. |
| K84 | `accidents.TestAMasterHangsWhileTheOthersUndoTheirStart` | The repeats hide nothing: they come before the accident, only upon a log line that says that the case was missed, and the third miss fails. But the set-up was too easily content: three masters that had proposed nothing yet also had the same history. |

## Fix

The heap is the least of five readings, not their median, since passing work only adds to it. The limits are the same.

The accident's set-up waits until all three masters have a proposed timeline. Its end, and that of `TestBugUndoneStartLeavesARunningMasterBehind`, now require a confirmed one.

## Test

The listing of `s3.TestBugALargeRequestMayTakeLongWhileTheStoreAnswersOthers` waits 7 s for its first byte, not 3.

`e2e.TestFullStoreIsLeftOut` failed once on crowded cores. It took the note from one status and the state from the next, and in between the node had room again. It now takes both from one.

## Cost

Four seconds of waiting.
