# The check of time

A reviewer who wrote none of [700](700-age-counts-while-the-cluster-runs.md) read the leader's judge, the record and the conversion of old records, and probed them in the simulation.

## Found and fixed

Each test failed before its fix.

| what happened | fix | test in `sim` |
| --- | --- | --- |
| **A loss.** Version 1 had left the watermark in the future. If the clocks had no vote within 10 s, as while they wait for NTP, it was never set back, and every cell with an age limit expired. | The first leader waits for NTP, and at last goes by the clocks that it hears. | `TestAnUpgradeSetsBackAWatermarkInTheFutureThoughTheVotesAreLate` |
| **A loss under `trust-ntp`,** with right clocks. The servers' wait ended while no master led, or before the news reached them. The outage was then added to the age of their new cells. | Only the first leader after an outage may count it, and a server that was waiting is not excused. | `TestTrustInNTPExpiresNoCellThatWasStampedAfterTheOutage` |
| **Expiry stopped in every table** while the masters reached one server only through another. It was never fenced, and its clock was never read. | The reading takes the same detour. | `TestAServerBehindARelayDelaysNoExpiry` |
| A read of a due cell waited up to 3 s when a server's watch began to lag, since the server stood by for others to advance the record. The oracle's new events found it once in 150 schedules. | A poll tells of the latest record, and a server that lacks it does not stand by. | `TestAReadDoesNotWaitLongWhenAWatchBeginsToLag` |
| Version 2's lead of timestamps over the watermark was dropped. If it had added up to over 180 days, new rows were stamped that far behind until a person came. | It is the first offset. | `TestTimestampsKeepTheLeadThatTheyHadInVersion2` |
| The witness that is made of 7b6468c's record has no host, and matched no machine. So that upgrade counted as an outage. | It matches by its boot. | `TestAnUpgradeFromARecordWithoutWitnessesDelaysNoExpiry` |

## The limits

- **A short pause is no limit,** since the storage nodes' uptimes tell the two executions apart. It is [B167](bugs/667-b167-a-short-pause-shortens-a-cells-life.md).
- **B42's remnant stands,** and has a mirror that the manual lacked. A cell that is stamped under slow clocks is outranked by an earlier one with a client's true timestamp. The cluster sees the same if its clocks are right and the client's is fast.
- **A client's timestamp under fast clocks, and then an outage,** is no early loss. Unless the clocks were ahead for the whole limit, some offset within it was at most the true one, so the cutoff is never beyond the true time less the limit.
  The oracle is therefore right to judge such a cell in true time.
- **Records that are put back stand as a limit.** The run count is stored only in them. What is left is the same if the power was cut when they were copied, and the cell must then be served.
  A wait has no bound for a copy of unknown age. `TestCellsThatExpiredSinceTheRecordsWereCopiedReturnUntilTheLagIsEnded` asserts the outcome.
- **Slow clocks at the upgrade from version 1** are a limit that was not listed. They look like a watermark that version 1 left in the future, and the cells are kept: `TestSlowClocksAtTheUpgradeFromVersion1KeepWhatItHadHidden`.

## The tests

[701](701-record-of-the-tests-of-time.md) names all 77 functions that are gone. Those of the simulation were run against the new design, with their demands for prompt expiry and for waits switched off.
39 passed. Eight failed on a message of the status or a cell that was late, and one on B42's remnant. Only `TestTheWatermarkStandsStillWhenTheClocksGoBackWithoutALeader` missed a cell, which had had its whole age limit of running.
`requireVersions` still requires every version. Its order within a column is all that the manual promises once the clocks have gone back.

The oracle keeps its own true time and running time, and reads nothing of the record. But it changed no rule, restored no backup, and lost no message.
`TestExpiryUnderRandomClocksAndUpsets` adds those, with confirmations, restarts of servers and losses of etcd's quorum. Its first check of restores required every cell that a scan just after the backup returned. That failed once, since a server may return a cell for a second after it has expired.
It now requires the cells that a scan returns 2 s later, and those that the oracle knows to be young. It has no `trust-ntp` and no `--expire`.

## What held

By reading: the cutoff is monotone between moves back, across silences and late confirmations. A backup's expiry holds for copies and extensions. Version 2's leaps, suspicions and a watermark that stood still convert without loss.
The list of steps is unbounded, and each read walks it. It gains two or three with an outage, and a few a minute only while the median clock keeps jumping.
