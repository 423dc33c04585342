# Record of the tests that changed with vouching

These go with [993](993-only-vouched-timestamps-expire.md).

## Renamed

| was | is |
| --- | --- |
| `TestBugAShortPauseShortensACellsLifeThoughItsServerLives` | `TestNoPauseIsTooShortToKeepItsCells`, unchanged |
| `TestBugTrustInNTPExcusesAWriteThatRunningStorageNodesTook` | `TestTrustInNTPKeepsAWriteThatLeftNoTrace`, unchanged |
| `TestAPauseThatNobodyHeardOfCostsACellNoMoreThanItsLength` | `TestAPauseThatNobodyHeardOfShortensNoCellsLife`. The cell must now live its whole limit, and be gone as soon as before. |

## Changed, since only a leader takes a server's word

These required that a cell goes while no leader has heard its server since its timestamp. They now give it an earlier timestamp, and a limit that is longer by as much. It is due at the same moment, and every bound is as it was.

- `sim.TestBugCellsExpireWithoutALeaderAndStayExpired`
- `sim.TestBugALeaderThatPolledNobodyHidesALateWatermark`
- `sim.TestAFailoverStallsNoReadOfExpiringCells`
- `sim.TestBugASlowClockHidesALateWatermarkWithoutALeader`
- `sim.TestBugALateWatermarkGoesUnnoticedWithoutALeader`
- `sim.TestNoCellReturnsThatExpiredInLostRevisionsWithNoLeader`
- `sim.TestBugNothingExpiresWhileEtcdHasNoQuorum` and `sim.TestBugOldVersionsOutliveTheirAgeWhileEtcdHasNoQuorum`. A server may publish before the leader when the quorum returns, and the first failed in one of 12 runs.
- `goclient.TestBugNothingExpiresWithoutALeader`, in its second case

The oracle is looser in the same way: a cell that is due in a failover, and was written in it or in the 2 s before, may stay until 10 s after the masters restart. `sim.TestACellThatIsStampedWithNoLeaderExpiresUnderTheNext` asserts the new outcome.

## Changed otherwise

- `clock.TestAPauseDelaysOnlyItsOwnCellsAndRevivesNone` expects the margin, and its step has a Heard.
- `clock.TestBecomingStrictRevivesNoCell` now covers limits of up to 2 s, and `clock.TestHighestIsTheHighestCutoffOfAnyHistory` has 300 more histories, with pauses.
- One case of `clustertime.TestAnAnswerToAPollHidesNoPause` no longer calls `excuseServers`, which is gone.
- `clustertime.TestADeathBetweenTwoReadingsDelaysNoExpiry` is unchanged, but holds only in cluster version 3. In version 4 those 1.8 s of timestamps are late by 1.8 s: `TestADeathDelaysCellsByTheTimeFromTheLastWordToTheLastWrite`.
- The planted bug "forget a server's silence" now ignores `pause` steps.

## The new oracle

`sim.TestExpiryUnderRandomPauses` trusts NTP in half of its schedules. It pauses servers for 30 ms to a day, with or without the masters, and lets either die before the other hears of it.
It has a limit of 1 s too, reads each cell 20 ms before it is due, and allows none to be early.
Its first draft took a pause of most machines for right clocks, and so refused a late cell (seed 31972114593). It now allows for that error of the clocks, as P35 does.
