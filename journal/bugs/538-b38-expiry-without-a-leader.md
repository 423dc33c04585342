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

With no leader, a watermark that came late was not noticed. That is fixed below.

## Sixth review

Scans were refused in the middle of rows and answers, in both directions, with and without a limit and a filter (`sim.TestScansThatMeetOverdueCellsSkipAndRepeatNothing`).
In 246 runs none skipped or repeated a row, or ended early. The test fails if the cursor ends where it should refuse. The fifth review's unmarked tests passed 40 times each. The limit on a poll's age was otherwise only read.

The promise check, with seed 82002, saw two scans return cells over 3 s late just after etcd had regained its quorum, with no leader. By the times and the code, an advance of the watermark had
waited for the quorum, and `overdueFor` counted its age from its arrival. The next section reproduces and fixes that.

## A late watermark with no leader

**How it showed.** As above. In the simulation, cells were returned up to 3.5 s late after etcd had regained its quorum. They were also late if the clock of the server that stood in was slow.

**Cause.** A server took each publication for fresh when it arrived, and a poll counted for only 4 s. A server that took over also went on from the late value, so the delay stayed until a master led.

**Fix.** A server goes on from its last poll by elapsed time, and not beyond its clock. Reads wait by that time. The server also publishes it, and the sooner the later the watermark is, so that they do not wait for long.
That would be too early if the poll told of a leap that was never published, or a master has since set the time back. So the poll and the record of the time both say how far the watermark has departed from
a *course*, a clock that goes by elapsed time alone. A server reads the record before it makes up any delay, and takes off what the watermark has gone back since its poll. A new leader keeps the course by the witnesses' uptimes.

**Test.** These failed before: `sim.TestBugALateWatermarkGoesUnnoticedWithoutALeader`, `sim.TestBugAnAdvanceThatWaitedForTheQuorumPassesForFresh`, `sim.TestBugASlowClockHoldsTheWatermarkBackWithoutALeader`
and `sim.TestBugALeaderThatPolledNobodyHidesALateWatermark`. `sim.TestNoServerUndoesASetBackThatItWasNotPolledAbout` fails if the server takes nothing off.

**Cost.** Two new fields in polls and three in the record. An advance that makes up over 0.1 s first reads two keys from etcd. With no leader, a read of overdue cells now waits for as long as etcd's news is over a second late.
A server still counts from the arrival during an upgrade from an older master. So it does if a leader began a new course, as after an outage with no witness, and died before it polled that server.
It then has no time that it may trust but the watermark.
And if such a leader had moved the time forward, the server missed that much of a delay. That is fixed [below](#a-step-forward-that-no-server-heard).

## The other two cases

**A fast clock that is gone.** A fix was tried. The suspicion recorded how far ahead that clock was, and an outage of under half of that counted towards the cells' age. It passed the marked test and B26's tests of smaller leaps.
But it deleted a live cell in `sim.TestACellOutlivesARebootThatSetsTheClocksAfterAFastOneHasGone`, three times in three, so it was dropped. That test differs from the marked one in one thing:
the four minutes are a step of the clocks during a quick reboot, and not time without power. Disks, uptimes and clocks are the same in both, so no code can pass both.
To make the read wait would pass neither. Of a late cell and a lost one, we keep the late one.

**The lone machine.** The argument stands for what a machine knows by itself. Two outside witnesses were considered. A client's clock is often the same clock, and Bigtable's requests do not carry it.
The kernel's flag that NTP has set the clock says nothing where there is no NTP, and where there is, it would let one wrong source delete every cell, which P37 forbids.

## The 30 s after a power cut

**How it showed.** A review of those arguments, on 2 January 2027, found that neither covers a cluster of several machines. After a power cut it returned expired cells for 30 s, while its clocks proved the outage.

**Cause.** Servers were told only of the time that was proven. But that doubt ends by itself, so a read can wait for it.

**Fix.** While most machines agree on the length of an outage, the master's polls say so (`clock.Sample.Pending`). A read waits if it would return a cell that has expired by that time. No server publishes it, so nothing expires sooner.

**Test.** `sim.TestBugCellsOutliveAnOutageWhileItIsBeingProven` failed 5 of 5 times before. It also requires that a live cell is read at once. `sim.TestAReadThatWaitsForAnOutageGetsItsCellIfThereWasNone` is the opposite case.
In 100 runs of a throwaway test, in which storage nodes and servers started up to 16 s after the masters, no read returned the expired cell. No real process was run: on one host they count as one machine.

**Cost.** Such a read waits for up to 30 s from the moment at which most clocks are heard. A new field in polls, which older servers ignore.

**What cannot be fixed.** Assume that a machine knows only its disk, its uptime and its wall clock, and that reads must be answered after an ordinary power cut with no person.

| case | a history in which the cell has expired | one in which it is live |
| --- | --- | --- |
| One machine, or no agreement | It is off for a day, and its clock is right. | It is off for a second, and boots a day ahead. |
| A fast clock that is gone | That clock was wrong, and power is cut for four minutes. | That clock was right, and a quick reboot moves the others four minutes towards it. |

In each row every node sees the same in both, for ever, so no wait ends the doubt. To refuse the read until a person comes gives no wrong answer. But in the first row that would follow every night off.
In the second it would refuse the live cells that B26's fix keeps, which `sim.TestACellOutlivesARebootThatSetsTheClocksAfterAFastOneHasGone` must read. Those two cases were reviewed by argument only.

## The promise check after that fix

Seed 82002 was run again with storms alone, `RATE=0` and three cores that other tests shared: 13 storms and a power cut in 369 s. P35 and P74 held. P21 did not: one `Apply` had not returned 2 s after its context ended.
The stacks show calls in `late.Attempt.Outlast`, which waits for an attempt to run out if it cannot be called off. This fix does not touch that. It was [B123](623-b123-a-cancelled-drop-returns-late.md#refusals-with-time-to-spare).

## Seventh review

`keepCourse` and `makeUpLateness` were attacked for early expiry in the simulation, and nothing broke. Three random faults at a time killed, froze or cut off masters, froze servers, delayed watches, cut storage nodes' power and took etcd's quorum.

- One server's clock stepped both ways by up to a day, and one master's stood still. In 82 runs the watermark in etcd was never 0.1 s ahead.
- The time was set back by an hour or a day, unheard by servers whose clocks stayed ahead. In a third of the runs every witness rebooted first. None of 82 runs undid it.
- Timestamps ignored a leap, which the leader told the servers of and did not publish. No server published it in 150 runs. This one is kept, as `sim.TestNoServerPublishesALeapThatItWasOnlyPolledAbout`.

If the server takes nothing off its poll, the second attack fails in 3 runs of 6, and the third in 6 of 10. The fix's four tests fail if the server ignores its last poll.
No test that was tried fails if the server ignores a change of course. That check was only read, as were mixed versions, uptimes that stand still, and the question of which reads newly wait.

## A step forward that no server heard

**How it showed.** A leader moved the time forward by 1.5 s, published it, and died before it polled any server. With etcd's news 4 s late, cells were then returned 1.5 s after they had expired.
After a confirmed step of a minute, the simulation also showed new cells expiring early, since they were stamped by the late watermark.

**Cause.** A server went on from its last poll, and took only steps back from the record.

**Fix.** After 3 s with no poll, a server whose clock or watermark is ahead of that poll reads the record twice a second. If that shows a step forward or a new course, the server amends its poll to the later of two times.
One is the time in the record, as of the moment when it was read. The other is what at least half of the witnesses that answer prove by their uptimes, and do not deny by their clocks. On the same course neither counts beyond the step.
Timestamps follow the amended poll. `tern confirm-time` now records the witnesses at once.

To add the step to the poll was tried too. It put the watermark 1.4 s ahead in 15 runs of 15 of `sim.TestNoServerTakesAStepThatTheWitnessesDoNotProve`, where uptimes stand still and the servers' clocks are fast.

**Test.** `sim.TestBugAnUnheardStepForwardHidesALateWatermark` and `sim.TestBugNoServerHearsAStepForwardInTime` failed before. The second also fails if no witness is asked.
The test against early expiry also fails if the witnesses' clocks are ignored, or if one witness is believed. All of this is in the simulation, and none was run on real processes.

**Cost.** With no leader, a server whose clock is over 0.1 s off reads two keys from etcd twice a second. After an unheard step it also lists the servers, and asks up to 16 nodes for their uptimes. Not measured. No format changes.

**Not covered.** If no witness answers, the server misses the time between the publication and its first reading of the record. If the leader died before the clocks had proved an outage, the time stays as late as it left it.
Reads now wait in both cases: see the [eighth review](#eighth-review).

## A slow clock with no leader

**How it showed.** A test of the fix above left one server's clock a minute behind. With no leader and with etcd's news 4 s late, that server returned cells 1.5 s after they had expired. It needed no step for that.

**Cause.** A server takes nothing to be overdue beyond its own clock, since all the clocks may have been set back.

**Fix.** After 3 s with no poll, a server whose clock is behind that poll reads the clocks of up to five storage nodes twice a second. It may then go as far as most of those that answer. They prove no time: they only stop holding back what elapsed time has proved.

**Test.** `sim.TestBugASlowClockHidesALateWatermarkWithoutALeader` failed before. `sim.TestTheWatermarkStandsStillWhenTheClocksGoBackWithoutALeader` fails if no clock holds the server back.

**Cost.** Up to ten small calls a second from each such server, while no master leads. If the servers' clocks are then set back and most storage nodes' are not, the watermark goes on. Before, one server's clock had to stay ahead for that.

**Not covered.** Between two and three seconds after its last poll, such a server has not asked yet. By the constants it can then return a cell up to 2 s late. That is fixed below.

## Eighth review

The last three fixes were attacked in the simulation on 2 January 2027. No attack hid or deleted a live cell. These defects were found and fixed, and each test failed before.

| defect | fix | test |
| --- | --- | --- |
| A server that woke from a suspension and amended its poll counted the suspension twice. Its timestamps were ahead by that much until a prompt poll came. | No uptime is added to what was raised. | `clock.TestBugARaiseCountsASuspensionTwice` |
| After a failover during a leap, reads of live cells that were stamped during the leap waited for its proof. | No read waits for a cell that the suspicion covers. | `sim.TestBugLiveCellsWaitForTheProofOfALeap`, which failed 7 times in 9 |
| The leader died during the 30 s after a power cut. Expired cells were returned from 4 s later. | `Pending` counts until the next poll, and not beyond the clocks. | `sim.TestBugCellsOutliveAnOutageWhoseLeaderDiesBeforeTheProof` |
| The clocks agreed only after that leader had died. | If the record shows an unproven outage of several machines, reads wait by the storage nodes' clocks. | `sim.TestBugCellsOutliveAnOutageThatNoLeaderSawAgreed` |
| No witness could date an unheard step, and cells were returned late. | Reads wait by those clocks too. | `sim.TestBugAnUnheardStepWithNoWitnessHidesALateWatermark` |
| A server with a slow clock returned cells late just after its last poll. | For its first 4 s a poll goes on by elapsed time, whatever the clock says. | `sim.TestBugASlowClockHidesALateWatermarkJustAfterTheLastPoll` |

The third fix at first broke `sim.TestBugALeapThatWasNeverPublishedStopsReads`, where a new leader takes a leap for an outage. So the third and fourth apply only to a server that has had no proven time since it started.

**Cost.** Nothing expires sooner, and no format changes. In the third to fifth cases, a scan that reaches cells which have expired by the clocks can wait for as long as no master leads. If most clocks are then wrongly ahead, so does a read of live cells,
until they are set (`sim.TestAReadWaitsForNoLeaderOnceTheClocksDenyTheOutage`). Such a server reads up to five storage nodes' clocks twice a second.

**What held.** An unheard step that was taken back left no early watermark (`sim.TestNoServerKeepsAnUnheardStepThatWasTakenBack`). Two throwaway tests passed 30 times each.
In one, the servers' clocks were corrected by an hour with no leader, and most storage nodes' were not: cells expired at their age. In the other, the clocks fell out three times during the proof, and a read was answered within 35 s of their last agreement.
While they disagree, expired cells are returned, as the known issues say.

**Still open.** A leader publishes a step, and then neither it nor etcd can reach a server. That server returns the cells which the step has expired (`sim.TestBugAStepThatNobodyCanTellOfHidesNoCell`, an expected failure).
To wait by the clocks whenever the record cannot be read was tried. The test still failed 15 times in 15, since the read of the record takes 3 s to fail.
Until then the server sees only that its clock has leapt, as a wrong clock does, and a wrong clock must not stop reads.

The upgrade tests from 7b6468c pass on real processes, on three cores. A first run on one busy core failed after four minutes, and its messages were not kept. No attack on the time was run with mixed versions.

## Ninth review

The six fixes above were attacked in the simulation on 2 January 2027. Each of their tests failed 3 times in 3 without them. With them, the new simulation tests passed 30 times, and 3 times with `-race`.

**How it showed.** After a power cut, with no leader, a server whose clock was slow returned expired cells. That happened from 4 s after the last poll, and also if no leader had seen the clocks agree.

**Cause.** Reads wait by an unproven time only as far as the server's clock. It asked the storage nodes whether that was slow only if it was behind the watermark, which is itself late by the outage.

**Fix.** It also asks if its clock is behind the unproven time. And their answer, like its own clock, makes it read the record of the time.

**Test.** `sim.TestBugASlowClockHidesAnOutageWhoseLeaderDies` and `sim.TestBugASlowClockHidesAnOutageThatNoLeaderSawAgreed`. Both cases failed before, and both tests passed 50 times after.

**Cost.** In those cases a server's own right clock no longer ends the wait while most storage nodes' clocks are wrongly ahead. No format changes.

**What held.** A throwaway test ran 120 times on one machine, and 120 times on many whose clocks were off by up to 0.9 s. Each run had three power cuts of up to six minutes, kills or pauses of servers.
Each was followed by the death of all masters, a failover, or the loss of etcd's quorum. No read of a live cell or of a table without an age limit took over a second, or missed its cell, and no read still waited at the end.
Without the quorum, only the first 3.5 s were checked, since servers then suspend. A table with two age limits returned no expired cell after outages of four and six minutes. No power cut was tried with mixed versions.

### Second review of the slow clock's fix

No wrong answer was found. A throwaway simulation had a power cut, then no master, and all other clocks a day ahead, from before or after the leader's death. The server's own clock was right, or an hour slow.
Each of the four cases ran four times. No read missed a live cell, and it was returned within 0.3 s once the clocks were set, and again under the next leader.

The cost above is real. With the other clocks wrong since the boot and the server's right, all 15 reads of that cell ran out of their 0.5 s. In one run without the fix, only 4 did.
The two tests passed three times with the fix, and all their cases failed in one run without it. No real processes ran.

## A step that nobody could tell of

**How it showed.** See the [eighth review](#eighth-review): a leader moved the time forward, and neither it nor etcd could reach a server.

**Cause.** The server took silence to mean that there had been no step. The earlier attempt waited for a read of etcd to fail, which takes 3 s.

**Fix.** The word that there was no step is now a lease of one second, which is how late a cell may be. A poll gives it, and so does a read of the watermark, from the moment at which it was sent.
A leader steps only to what the clocks say. So a server needs the lease only while some clocks are over a second ahead, and without it reads wait by those clocks (`server.unheardStep`). They are its own,
the median that the last poll gave (`clock.Sample.Clocks`), and five storage nodes' once the polls have stopped. If any clock is behind or unheard, `tern confirm-time` gives 5 s of notice, in which each server gets one of the last two.

**Test.** `sim.TestBugAStepThatNobodyCanTellOfHidesNoCell` is unchanged but for its mark. It and `sim.TestBugAServerWhoseClockMissedAnUnheardStepReturnsExpiredCells` fail without the fix, and passed 50 times with it.
`sim.TestAFastClockStallsNoReadWithoutALeader` is the opposite case. No real process was run.
`sim.TestBugAServerThatIsCutOffAtAConfirmedStepReturnsExpiredCells` fails without either the notice or `clock.Sample.Clocks`.

**Cost.** A server whose clock is wrongly ahead, and which has heard from neither for a second, makes reads of cells wait that have expired by that clock. While the clocks are ahead, it reads one key from etcd twice a second.
With no leader, every server makes up to ten small calls a second to storage nodes, where only those with slow clocks did. Not measured at scale. Polls have a new field.

## The lone machine's reads wait

**How it showed.** The arguments above show that no *answer* is right in both of a lone machine's histories. They turned the refusal down for what it costs, and not because it is wrong. Promise 5 allows it.

**Fix.** After an outage, polls give as `Pending` any time that timestamps have followed, and not only one on which most machines agree. A read that reaches a cell which has expired by it waits. Nothing is deleted by it.
With a right clock, such a cell has really expired. So that fewer reads wait which would not have returned it, `cell.Bounds` now has a leading limit on versions, and an increment or append asks only for its own columns' newest.

**Test.** `sim.TestBugCellsOutliveALoneMachinesOutage` demanded an answer with no cell, which would be wrong had the clock been a day ahead. It now runs both histories. In each the read must be refused,
and then be right once a person has confirmed the time or the clock is set. `sim.TestBugCellsOutliveALoneMachinesReboot` needs no person. Both fail without the fix.
`sim.TestALoneMachineExpiresNothingAfterAnOutageUntilAPersonConfirmsTheTime` required the expired cells to be returned. It now requires the refusal, and that the watermark has not followed. No real machine was rebooted.

**Cost.** On one machine, a scan that reaches a table's oldest cells is refused for ten times the length of an outage, or after one of over five minutes until `tern confirm-time`.
A read still waits for such a cell that only another filter, as on values, would drop. If the clock boots wrongly ahead, live cells wait until it is set. No format changes.

**Left open then,** and [fixed since](#clocks-that-timestamps-do-not-follow). Clocks that timestamps do not follow stopped no read. To wait by them too is possible, but
`sim.TestALoneMachineThatBootsFarAheadDeletesNothing` and `sim.TestALeapOfEveryClockDeletesNothing` give the nodes the same readings, and require that reads go on. Clocks that boot slow show no outage at all, so no read can wait for it.

A fast clock that is gone was looked at again. That its machine was removed does not say whether its clock was right, so both histories in the table above can have the removal.
No later event tells them apart. A refusal would thus last until the cell has expired in both, and would lose the live one.

## Review of the lone machine's wait

That wait passes the limit of 60 s on a recovery, which the known issues did not say. They do now (`sim.TestBugAReadWaitsOverAMinuteAfterALoneMachinesReboot`, an expected failure). The fix stays, since a wait is better than a wrong answer.
The changed tests are as strict as they were. That a lone machine deletes nothing is now shown by its watermark, and by reading every version once a wrong clock has been set.

## Clocks that timestamps do not follow

**How it showed.** Expired cells were returned after a lone machine's outage of a year, after a pause of all machines with their uptimes, and after a boot with slow clocks or with no two near each other.
So they were after any power cut, until the leader had heard a second clock.

**Cause.** Reads waited only by a time that timestamps had followed, or on which most machines agreed after a reboot. The two tests that were thought to forbid more read their cells only after the clocks have been set, and pass unchanged.

**Fix.** `judge.pending` gives the polls a time in these cases too. After an outage with no witness it is the latest clock that was heard, or 180 days on if the clocks are over 5 minutes behind the proven time.
With no reboot it is the clock of the only machine, or the time on which all have begun to agree, if that is over 5 minutes ahead. Nothing expires by it. Cells whose timestamps ignored the leap are read at once, as before.

**Test.** `sim.TestBugCellsOutliveALoneMachinesOutageOfAYear` has lost its mark. `sim.TestBugCellsOutliveAnOutageThatTimestampsIgnore` has six cases, and `sim.TestBugCellsOutliveAnOutageBeforeTheVotes` has the seventh.
All fail without the fix. `sim.TestAWrongClockStopsNoReadAtAFailover` is the opposite case. No real machine was rebooted.

**Cost.** If such clocks are wrong, reads of live cells from before the leap or the boot wait until the clocks are set, which the status asks for. On one machine, one wrong clock is enough. No format or protocol changes.

**What is left.**

- A clock that boots about where it stopped shows no outage (`sim.TestBugCellsOutliveAnOutageThatNoClockShows`, an expected failure). To wait then would be to wait for a person after every quick reboot.
- A leap of under 5 minutes with no reboot stops no read. No suspicion covers the timestamps that ignore it, so a new cell with a short age limit could never be read (`sim.TestBugCellsOutliveAShortPauseOfAllMachines`, an expected failure).
- Reads wait by one time for each table, which must stay short of the live cells whose timestamps ignored the leap. So later cells whose timestamps follow it, a client's too, are returned late until it is confirmed
  (`sim.TestBugCellsFromAfterAnUnconfirmedLeapExpireLate`, an expected failure). A lone machine that boots slow also keeps the cells of its last half second, which might be from after the boot.
- That one time must spare the live cells of the table's shortest age limit, so older cells of its longer limits are returned (`sim.TestBugCellsOfALongerAgeLimitOutliveAPause`, an expected failure).
- The fast clock that is gone, as above. One that stays has the same effect, and had it before this fix (`sim.TestBugAFastClockThatStaysDelaysExpiryAfterAnOutage`, an expected failure).

## A wrong clock at a second failover

**How it showed.** A review of that fix killed two leaders in turn, neither of which heard another clock. The second's was wrong, and reads of live cells waited until some leader heard more.
With the clocks heard, one wrong clock stopped no read in the simulation, through four failovers in a row or through power cuts.

**Cause.** A leader that dies before it has heard most clocks left the same `Gap` after a failover as after an outage.

**A fix that was undone.** A new field of the record said that a witness had measured every change of leader in this `Gap`. If the next leader had a witness too, reads waited by the uptimes and not by the clocks.
That passed `sim.TestBugAWrongClockStopsReadsAtASecondFailover`, but returned expired cells if all machines were paused for a day, with their uptimes, before, between or after the two failovers. Without it those reads wait
(`sim.TestWitnessesHideNoPauseBetweenTwoFailovers`). The second leader has the same readings in both histories, so no rule of its own can pass both tests, and a wait is better than a wrong answer. The first test is an expected failure again.
To have a server wait when its own clock agrees with the leader's was not tried for this case.
`sim.TestFailoversHideNoOutageBeforeTheVotes` is another case that a fix must pass.

**Also left open then,** and [narrowed since](#a-leap-that-a-server-seconds). With no failover or only one, a leader that hears no other clock takes such a pause for a leap of its own, and expired cells are returned until it hears most
(`sim.TestBugCellsOutliveAPauseWhileTheLeaderHearsNoOtherClock`). To wait by its clock alone would fail `sim.TestAWrongClockStopsNoReadAtAFailover`.
That test noticed the loss of its guard in only 7 runs of 10, since the same master can lead again.

## Three attempts that were dropped

Each was built, passed its marked test, and broke a throwaway test of the opposite case that passes without it.

**A table's longer age limits.** A cell from before the suspicion waited by the whole unproven time, and only later ones by the time that spares the shortest limit.
But a lone machine whose clock leapt by a day then refused a live cell with an hour's limit for the whole of the read's deadline, 3 times in 3. That history and the marked test's give the machine the same readings, so no code can pass both.
A table that has only that limit already waits there. To make the others wait too would spread what one wrong clock stops.

**A pause of under 5 minutes.** `judge.pending` gave the time on which most machines agree, however small the leap. After a pause of two minutes, a new cell with a minute's limit could then not be read, 3 times in 3,
since its timestamp ignored the leap. A suspicion of every small leap could spare such cells, and was not built. Reads of the older ones would still wait for up to ten times any pause.

**A fast clock that stays.** The record kept how far ahead the fastest clock was. If it was as far ahead after an outage, the outage was taken for elapsed time, and only the timestamps since the boot got their age back.
That lost data: with clocks that have no source, one of them fast, and a reboot that moved them all by a day, 19 of 38 acknowledged versions expired early, 4 times in 4 (B25's case).
It also still returned the expired cell while the outage was being proven. To exempt clocks that were slow or had no source was not tried.

## A leap that a server seconds

**How it showed.** All machines were paused for a day, with their uptimes, and the leader heard no other clock. Expired cells were returned.

**Cause.** The leader cannot tell that from a leap of its own clock, which must stop no read. The server has a second clock, and did not look at it.

**Fix.** While the leader has not heard most clocks and its own is over 5 minutes ahead, polls give that clock and its machine (`clock.Sample.Leapt`). If a server has another host and another boot ID,
and its clock is within 2 s of that, its reads wait by it (`server.secondedLeap`). Nothing else uses it, so nothing expires by it.

**Test.** `sim.TestBugCellsOutliveAPauseWhileTheLeaderHearsNoOtherClock` is unchanged but for its mark. It and `sim.TestALeapThatAServerSecondsExpiresNothing` fail without the fix.
`sim.TestOneWrongClockStopsNoReadWhileTheLeaderHearsNoOther` is the opposite case, with the leader's clock, the server's, and one that they share.
`sim.TestAWaitByASecondedLeapEnds` and `sim.TestAConfirmedTimeEndsAWaitByASecondedLeap` show what ends the wait. The leap itself was only simulated.
Real servers of 7b6468c and ad33830 took new tablets, writes and reads under a master that was changed to send both fields in every poll.

**Cost.** If two machines' clocks are wrong by the same leap, and one is the leader's, reads of live cells on the other wait until either is set or a leader hears most clocks. If the leader dies, only the server's clock or the next leader ends that.
As for the votes, two addresses of a machine that gives no boot ID count as two machines. Polls have two new fields, which older servers ignore.

**What is left.** A server on the leader's machine has no second clock, and still returns such cells (`sim.TestBugCellsOnTheLeadersMachineOutliveAPauseWhileItHearsNoOtherClock`, an expected failure).
So does one whose clock is over 2 s from the leader's, and any that no leader has polled since the pause.
