# B38: nothing expired while no master led

## How it showed

With the master dead, a cell with an age limit of 2 s was returned at an age of 8 s. After a lone machine has been off, cells are returned for as much longer.

## Cause

Only the leading master published the GC watermark.

## Fix

When the watermark has stood still for 0.75 s, the server of the catalog's first tablet advances it by elapsed time, and never beyond its own clock. If that server does not, another does within 4 s.
It writes to etcd, on condition that nobody else has, and a master goes on from there. So no later owner brings a cell back. Advancing it in each server's memory would have done that after a crash.

**The lone machine's reboot has no fix that we can see.** A reboot after a day, with a right clock, leaves the same disk, uptime and clock as a reboot after a second with a clock that is a day ahead.
Whatever hides a cell in the first case hides a live one in the second, which is a wrong answer, and a conditional write could then make that last. So those cells stay until `tern confirm-time`, which the status asks for.

## Test

`TestBugNothingExpiresWithoutALeader` and `sim.TestBugCellsExpireWithoutALeaderAndStayExpired`. `sim.TestBugCellsOutliveALoneMachinesOutage` is an expected failure.

## Cost

Each server wakes for every publication, and writes to etcd when there is none. If etcd stalls for seconds, every server has one such call waiting. Not measured.

## Second review

- Running servers wrote the watermark into an outside etcd that had been restored. Its revision is one of the signs by which storage nodes see that the records have gone back. A server now leaves it alone if it has seen a later one,
  or has no tablet (`sim.TestBugNoServerAdvancesAWatermarkThatHasGoneBack`, which failed before).
- Cells still outlived their limit while etcd had no quorum, or on a server that could not hear it. To hide them sooner would let the next owner bring them back.
- No way was found to refute the argument about the lone machine.

## Third review

- Containers on one host were late for minutes after an outage of over five minutes, or after any if they were late already. The uptimes that [B113's fix](613-b113-a-failover-believes-wrong-clocks.md) records
  prove an outage of any length to any leader (`sim.TestBugUptimeProvesAnOutageToAnotherContainer`, which failed before).
- The argument about etcd's quorum missed a third choice, beside returning the cell and hiding it. A read that comes to such a cell, over a second after the last watermark, now gets a retryable error, and so does a conditional write.
  `sim.TestBugNothingExpiresWhileEtcdHasNoQuorum` demanded an answer with no quorum, which the guarantees do not promise. It now brings the quorum back two seconds into the read, demands the same answer, and demands that a live cell is read at once.
  It failed before. The cost is that a scan which reaches a table's oldest cells waits for etcd, and that every scan of such a table decodes its blocks meanwhile.
  Not covered: a watermark that comes steadily but late, and a cell that only an intersection with a version limit expires.
- The argument about the lone machine stands. After a reboot, every witness of the time is gone but the wall clock. File times come from that clock, and the disk's own counters do not run without power.
  To refuse the reads that are in doubt would give no wrong answer. But a lone machine would then refuse every scan that reaches its oldest cells, after every night off, until a person came.

## Fourth review

Both cases that were not covered are fixed, with tests that failed before.

- The master's polls now say what it would publish, and a server whose watermark is a second behind that makes reads wait too (`sim.TestBugAWatermarkThatComesLateReturnsExpiredCells`).
  The cost: while etcd's news keeps coming over a second late, a read that reaches cells which expire all the time keeps waiting. With no leader, a late watermark is not seen to be late.
- The check counts versions (`sim.TestBugOldVersionsOutliveTheirAgeWhileEtcdHasNoQuorum`). It also passes over cells outside the filter's times, which had made reads wait for nothing.

When the leader is killed or loses power, no read of expiring cells takes a second (`sim.TestAFailoverStallsNoReadOfExpiringCells`). If the catalog's server dies with it, such reads waited 0.5 to 2.1 s in nine simulated runs, and the constants allow 3 s.
With each watch event held up for 0.7 s, they waited up to 3.4 s.
The changed `TestBugNothingExpiresWhileEtcdHasNoQuorum` no longer demands an answer without a quorum, which promise 5 does not. It still fails on an expired cell, and now also if a live one waits.

## Fifth review

The waits were attacked in the simulation, and not on real processes or under load. Three did harm that the fix had brought. Each has a test that failed before.

- A leader told the servers of a leap, and died before it published it. Reads of live cells then waited for as long as no master led, which broke P42. A poll now counts for 4 s (`sim.TestBugALeapThatWasNeverPublishedStopsReads`).
- With no leader and without the catalog's first server, reads of expiring cells stalled again and again. The server that stands in now goes on at almost the same pace (`sim.TestBugReadsKeepStallingWithoutTheCatalogsServer`).
- A read waited for cells beyond its limit of rows, or in other columns (`sim.TestBugAReadOfRecentCellsWaitsForOldOnes`). That test also shows that a scan of recent cells by key or by time does not wait, however late the watermark.

A frozen leader, or none, stalls no read for a second (`sim.TestNoReadOfExpiringCellsWaitsForAMaster`).
A read still waits for an overdue cell that only another filter, such as `Newest`, would drop. And one that would return such a cell waits while etcd has no quorum or its news is over a second late.
That is kept, since promise 5 allows a wait and no wrong answer.

Still open, and not tried: with no leader, a watermark that comes late is not noticed (`sim.TestBugALateWatermarkGoesUnnoticedWithoutALeader`, an expected failure).

## Sixth review

Scans were refused in the middle of rows and answers, in both directions, with and without a limit and a filter (`sim.TestScansThatMeetOverdueCellsSkipAndRepeatNothing`).
In 246 runs none skipped or repeated a row, or ended early. The test fails if the cursor ends where it should refuse. The fifth review's unmarked tests passed 40 times each. The limit on a poll's age was otherwise only read.

The promise check, with seed 82002, saw two scans return cells over 3 s late just after etcd had regained its quorum, with no leader. By the times and the code, an advance of the watermark had
waited for the quorum, and `overdueFor` counted its age from its arrival. That is not proven, and no fix has been tried.
