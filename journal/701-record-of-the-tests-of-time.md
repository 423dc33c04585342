# Record of the tests that changed with the design of time

The design is in [700](700-age-counts-while-the-cluster-runs.md). The simulation's `bug_time_*` files are now by subject, and a test that is not named here has kept its name.

## Deleted or replaced

**They required a read to wait,** or to be answered once its wait had ended. No read waits now. `sim.TestNoReadWaitsForTheClocks` has their clocks, and requires every live cell at once.

- `TestAConfirmedTimeEndsAWaitByASecondedLeap`
- `TestALeapThatAServerSecondsExpiresNothing`
- `TestAReadThatWaitsForAnOutageGetsItsCellIfThereWasNone`
- `TestAReadWaitsForNoLeaderOnceTheClocksDenyTheOutage`
- `TestAWaitByASecondedLeapEnds`
- `TestBugAReadWaitsOverAMinuteAfterALoneMachinesReboot`
- `TestBugCellsOnTheLeadersMachineOutliveAPauseWhileItHearsNoOtherClock`
- `TestBugCellsOutliveALoneMachinesOutage`
- `TestBugCellsOutliveALoneMachinesOutageOfAYear`
- `TestBugCellsOutliveALoneMachinesReboot`
- `TestBugCellsOutliveAPauseWhileTheLeaderHearsNoOtherClock`
- `TestBugCellsOutliveAnOutageBeforeTheVotes`
- `TestBugCellsOutliveAnOutageThatNoClockShows`
- `TestBugCellsOutliveAnOutageThatTimestampsIgnore`
- `TestBugLiveCellsWaitForTheProofOfALeap`
- `TestFailoversHideNoOutageBeforeTheVotes`
- `TestWitnessesHideNoPauseBetweenTwoFailovers`

**They required prompt expiry after an outage or a move of the clocks,** which is given up. `sim.TestAnOutageDelaysExpiryByItsLength`, `sim.TestAShortAgeLimitDoesNotWaitForALongOne` and `sim.TestExpiryUnderRandomClocks` bound the lateness. Their checks of live cells are in those, and in `sim.TestWritesOfServersThatMissAMoveGetTheirWholeAge`.

- `TestALeaderThatDiesBeforeTheVotesDelaysNoExpiry`
- `TestAMachineThatIsGoneDelaysNoExpiry`
- `TestAMachineThatTheLastLeaderNeverHeardShowsNoSlowBoot`
- `TestAQuickRebootDelaysNoExpiryAfterAnOutage`
- `TestBugAFastClockThatIsGoneDelaysExpiryAfterAnOutage`
- `TestBugAFastClockThatStaysDelaysExpiryAfterAnOutage`
- `TestBugAServerThatIsCutOffAtAConfirmedStepReturnsExpiredCells`
- `TestBugAServerWhoseClockMissedAnUnheardStepReturnsExpiredCells`
- `TestBugASlowClockHidesAnOutageThatNoLeaderSawAgreed`
- `TestBugASlowClockHidesAnOutageWhoseLeaderDies`
- `TestBugAStepThatNobodyCanTellOfHidesNoCell`
- `TestBugAnUnheardStepForwardHidesALateWatermark`
- `TestBugAnUnheardStepWithNoWitnessHidesALateWatermark`
- `TestBugCellsFromAfterAnUnconfirmedLeapExpireLate`
- `TestBugCellsFromJustBeforeAPauseOfTheServersExpireLate`
- `TestBugCellsOfALongerAgeLimitOutliveAPause`
- `TestBugCellsOutliveAShortPauseOfAllMachines`
- `TestBugCellsOutliveAnOutageThatNoLeaderSawAgreed`
- `TestBugCellsOutliveAnOutageWhileItIsBeingProven`
- `TestBugCellsOutliveAnOutageWhoseLeaderDiesBeforeTheProof`
- `TestBugClocksThatOnceBootedEarlierDelayExpiryAfterAnOutage`
- `TestBugClocksWithNoSourceDelayExpiryAfterAnOutage`
- `TestBugNoServerHearsAStepForwardInTime`
- `TestClocksThatGetASourceDelayNoExpiryAfterAnOutage`
- `TestOneSlowClockBeforeTheVotesDelaysNoExpiry`

**They tested a watermark that followed the clocks back.** A server now publishes only a run count, which no clock moves. `sim.TestNoCellReturnsWhenTheTimeGoesBack` requires that new cells live after a move back. A cell that has had its whole age limit of running now expires, though the clocks were set back.

- `TestNoServerKeepsAnUnheardStepThatWasTakenBack`
- `TestNoServerUndoesASetBackThatItWasNotPolledAbout`
- `TestTheWatermarkStandsStillWhenTheClocksGoBackWithoutALeader`

**One by one:**

- `TestAWatermarkInTheFutureRefusesWritesUntilItIsSetBack`: `sim.TestATabletThatIsAheadKeepsEveryVersionAndTakesNoOtherWithIt`: the write that was refused must now be taken and kept.
- `TestALoneMachineExpiresNothingAfterAnOutageUntilAPersonConfirmsTheTime`: `sim.TestAPersonEndsTheLagAfterSeeingWhatThatDeletes`.
- `TestUpAfterANightOffAsksForTheTimeOnlyIfSomethingExpires`: `e2e.TestUpAfterANightOffNeedsNoPersonAndTellsOfTheLag`.
- `TestBugTimestampsThatFollowedAWrongLeapHideLaterCells`: the two tests of [702](702-what-is-left-of-b42.md).
- `TestWritesSurviveALeapThatTurnsOutToBeRight`: `sim.TestWritesThatIgnoreALeapThatIsRightGetTheirWholeAge`, which has its leaps, and now keeps the earlier cells too.
- `TestWhichMachinesLackAHardwareClock`: nothing: a clock's source no longer matters.
- `TestClocksAreReadAcrossVersions`: nothing: no node of an earlier version is read.

**They tested the old judge and follower.** `clustertime.TestTheTimeFollowsMostClocks` and its neighbours test the new judge, and `clock.TestHighestIsTheHighestCutoffOfAnyHistory` and its neighbours the cutoff.
The losses by a late or old witness are in `sim.TestAWitnessThatAnswersLateExpiresNoNewWrite`. The others were losses by a move forward, which now expires nothing.

- `TestANewClusterHasHadNoOutageThatCouldExplainALeap`
- `TestAPersonCannotConfirmTheOneClockThatIsWrong`
- `TestAServerWhoseClockLeapsWaitsUntilTheMasterHasRecordedThat`
- `TestASuggestedTimeNeedsThisClockTooAndNeverReplacesAKnownOne`
- `TestBugAClusterThatIsFoundedOnAClockWithNoSourceLosesWrites`
- `TestBugAFollowerIgnoresAFarLaterSuggestionWithoutDoubt`
- `TestBugALeaderThatRestartsForgetsTheWritesBeforeTheVotes`
- `TestBugAMachineThatAnswersLateShowsNoSlowBoot`
- `TestBugARaiseCountsASuspensionTwice`
- `TestBugAWitnessThatAnswersLateExpiresWritesBeforeTheVotes`
- `TestBugAgreementOnOneTimeProvesNoOther`
- `TestBugAnOldWitnessCountsAnOutageTwice`
- `TestBugAnOldWitnessExpiresWhatWasStampedBySlowClocks`
- `TestBugClocksThatAreWrongForASecondAtAFailoverExpireCells`
- `TestBugOnlyAServerThatWasPausedKeepsItsCells`
- `TestMachinesNeedNoPersonOnceTheFoundersSlowClockIsSet`
- `TestMachinesOverruleTheClockOfTheOneThatFoundedTheCluster`
- `TestMachinesThatJoinNeedTheUsualProofToMoveTheWatermarkForward`
- `TestNodesOnOneHostHaveOneVote`
- `TestOneMachinesClockCannotMoveTheWatermark`
- `TestOnlyALeapThatIsTakenAndWasIgnoredIsRecorded`
- `TestTimestampsKeepToALeapThatTheyHaveFollowed`
- `TestUnconfirmedOutagesDoNotAddUpToAWrongClock`
- `TestWhatTheClocksCanMove`
- `TestWhichUptimesShowThatAClockBootedSlow`

## Changed

- The tests of slow clocks required that the backup had expired, to show that the time had been followed. They now require that the time has moved and that the backup is kept. Most also keep the cells from before the outage, which they used to forget.
- The expected failures of B25, B131 and B139 pass, as does `TestBugAWrongClockStopsReadsAtASecondFailover`. Only their marks are gone.
- `requireVersions` required timestamps to rise across a row. Where a test moves most clocks, it now requires that within a column.
- `TestMachinesThatAgreeAfterAnOutageNeedNoPerson` requires every cell after the outage, and prompt expiry only once the lag is ended. `TestWritesAfterAnOutageSurviveThoughTheClocksAreReadLate` requires every cell.
- `TestALeapOfEveryClockDeletesNothing` waits for the time to follow, and expects a request for a person only after ten years. `TestWritesAfterAYearsOutageSurviveTheProofOfTheTime` confirms the time.
- `TestTheFirstMachinesToBootCannotMoveTheWatermark` has clocks 100 days ahead, and checks the time. Ten years would be ignored in any case.
- `TestBugAReadOfRecentCellsWaitsForOldOnes` and `TestScansThatMeetOverdueCellsSkipAndRepeatNothing` cut the servers off from the record, since a server whose watch lags now fetches it.
- `TestBugRowOrderInTimeDoubt` makes writes wait by losing the readings of the clocks. `TestBugALeaderThatPolledNobodyHidesALateWatermark` has lost its case of a move back.
- The planted bug "share a timestamp that is ahead in a recovery" is gone. It now only makes the other tablets read their columns, and changes no answer.
