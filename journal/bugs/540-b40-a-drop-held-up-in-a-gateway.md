# B40: A drop that was held up in a gateway took what was made after its repeat

## How it showed

It was found by reading. In the tests, a paused gateway woke and carried out a `DropRowRange`, a `DeleteTable` and a `DeleteBackup` whose callers had given up. A gateway whose call to the master was held up
took a new ticket, or the ID of a new backup, and deleted what had been made since.

## Cause

The Bigtable API has no ticket and no ID, so the gateway takes them for its caller. It did so without knowing whether the caller was still waiting.

## Fix

A drop needs the call's [permit](501-b1-a-fenced-gateway-applied-old-writes.md), which is asked after the ticket or the ID has been taken. If the caller can still be waiting then, they are older than any repeat's.

The gateway's calls for a drop or a change of families, those for the ticket and the backup's ID too, carry [terms](502-b2-abandoned-writes-landed-late.md). If the master finds that one has run out, the gateway
does not send it again, and answers `ABORTED` (`client.Promptly`).

Taking only one ticket was the other way. But drops of different rows in one tablet overtake each other, and all but one would then fail.

**What seemed impossible to mend** (see the second review). A request that is held up before the gateway is, byte for byte, one that was sent later: gRPC's timeout is relative, and the request has no number. So no gateway can refuse the one and apply the other. Likewise,
a caller that gives up before its deadline, and whose cancellation is lost, cannot be told from one that is waiting. Its drop goes on if the master is only slow, or has yet to be elected.

## Test

`e2e.TestBugAPausedGatewayAppliesDropsAndWritesThatWereGivenUp`, and `bigtable.TestBugADropHeldUpBehindAGatewayTakesWhatWasMadeAfterItsRepeat`.
`bigtable.TestBugADropHeldUpBeforeAGatewayTakesWhatWasMadeAfterItsRepeat` is an expected failure, for what is left.

## Cost

A drop or a change of families through a gateway fails with `ABORTED` if one of its calls takes over a second to reach the master. Stock clients do not repeat those by themselves.

## Second review

The argument above fails for a caller that is connected to the gateway itself. The request is the same, but the gateway can ask. A caller that has given up has sent a cancellation or closed
its connection, so its answer to a later HTTP/2 `PING` comes behind that, or never. The gateway now sends one after it has taken the ticket or the ID, and sends the drop only if the call outlives the answer
(`admission/ping.go`). The ticket is then older than any repeat's, and no clock is needed.

`bigtable.TestBugADropThatWasGivenUpBeforeItReachedAGatewayTakesWhatWasMadeAfterItsRepeat` loses the row without this. It costs each drop or change of families a round trip to the caller, and the gateway
follows the headers of all frames, both ways. Speed: not measured.

Writes of every kind now wait for a ping too (`bigtable.TestBugAWriteThatWasGivenUpBeforeItReachedAGatewayUndoesALaterOne`, `bigtable.TestNoKindOfWriteIsAppliedIfItWasGivenUpBeforeItReachedAGateway`).
That adds a round trip to the caller to each; the calls of one connection share pings. While the gateway is short of room, a caller that leaves a ping unanswered for 1.25 s counts as stalled.

**No fix is possible** for a caller that gives up behind something that goes on answering pings (`bigtable.TestBugADropHeldUpBeforeAGatewayTakesWhatWasMadeAfterItsRepeat`, an expected failure).
In one history a proxy holds a request while its caller gives up, repeats it and writes the row. In another a second caller sends the same request after that write. The gateway gets the same
bytes at the same times, and the same answers to its pings. It must refuse the first and apply the second. Likewise a caller whose cancellation is held up after it has answered a ping looks like one that waits.

A third reviewer sent pings through a connection that was busy with large requests, answers and headers of several frames, and cancelled calls, with and without TLS and under the race detector
(`admission.TestPingsGetThroughABusyConnectionAndSpoilNoCall`). Nothing broke. Only Go's gRPC was tried: a client that lets its answer to a ping overtake a cancellation in its own queue would not be protected.

A fourth review tried the writes' pings with Google's Python client: 48 threads sent batches of 6 MiB while eight others wrote single rows, and then single rows went behind a scan that was left unread. No call failed or hung.
The argument about a proxy stands: it answers the pings itself, and nothing else that the gateway can send reaches the caller before the answer. A drop now also needs a ping for each [renewal](623-b123-a-cancelled-drop-returns-late.md).

## A write that waits in the gateway

**How it showed.** A review of the argument, on 2 January 2027, found that its last sentence claims too much. A caller answered the ping, and its write waited for its tablet. The caller was then cut off, cancelled the call
and wrote the row through another gateway. When the tablet could be reached, the first write undid the second.

**Cause.** One ping covered all the attempts at a write, for up to 30 s. But such a caller does not look like one that waits: it answers no further ping.

**Fix.** Once a write's server has been found, each attempt needs an answer that is under 0.1 s old, or else a new ping (`client.WithCaller`).

**Test.** `bigtable.TestBugAWriteThatWaitedInAGatewayOutlivesAnUnheardCancellation` failed 5 of 5 times before, for a plain and a conditional write. It also requires that a write whose caller waits is applied.

**Cost.** A write that has been delayed takes up to one more round trip to its caller for each attempt. Speed was not measured.

**Second review.** Google's Python and Java clients each ran 16 threads of increments on one row for 12 s, through gateways that could not reach the cluster for the first 2 s. That was with the fix in the last section, which pings more.
None of 5,948 and 4,139 calls failed, and the counters were exact. Go's client ran in the tests below. A batch of 1,500 entries from callers 0.3 s and 1 s away had no entry refused.
By reading, a failed ping fails only entries that are unsent or were refused. The review broke the fix in one way: a write that was held up on its way to the server was refused, resent without a ping, and undid the later write.

**Tried and failed: the last attempt.** An attempt that has passed its ping can still wait for a silent server, or be on its way, while its caller gives up unheard
(`bigtable.TestBugAWriteThatWaitsForASilentServerOutlivesAnUnheardCancellation`). A prototype dated the attempt's *wanted* by its last ping, so that the server refused it if another sender
had written the row since. It pinged again before it resent. That test then passed 3 of 3 times. But writes share calls, so one caller that was cut off held up the others.
With 16 writers of one row at two gateways, and 20 more that were cut off in turn, the longest write went from under 50 ms to 4.5 s, and 7 or 8 writes failed in each of three runs.
By reading, it also misses a later write through the same gateway, which is the same sender. It was dropped. The last section has the fix.

**What cannot be fixed** is the proxy. Assume that the proxy answers pings and adds nothing to a request, and that a stock client's call must succeed at its first attempt.
The two histories in the second review then give the gateway the same bytes at the same times. The marked test is in fact the second of them, since its caller goes on waiting: it shows that the gateway applies those bytes.
Two other kinds of evidence were looked for, by reading only. Google's Go client returns a cookie from a refusal in its next attempt, which would pass through a proxy. But it does so only for calls that it repeats, and those leave out
drops and conditional writes. A mutation may have a `start_time`, but that is optional and by the client's clock, and a drop has none.

## A write that has passed its last ping

**How it showed.** A write waited for a silent server, or was held up for under a second on its way there. Its caller gave up unheard and wrote the row again, through the same gateway or another. The first write undid the second.

**Cause.** A server refuses a write if another sender has written its row since it was last *wanted*. But a gateway was one sender for all its callers, said that a write was wanted whenever it sent it, and resent a refused one at once.

**Fix.** Each call of a gateway's is a sender of its own, and is wanted as of the last ping that all its callers answered (`client/caller.go`). That ping must be later than the reading of the server, and than any refusal. Otherwise there is another.
Callers still share calls. One that takes over 0.1 s to answer such a ping goes alone from then on, and the others are sent again. One that does not answer waits outside the queue. Within a call, writes are in the order in which they came.
Servers need no change. Those that ignore *wanted* give no such protection.

Two simpler ways were built and measured. Doing this only for delayed attempts cost little, but a quick write that was held up on its way still undid the later one. Sharing no calls was correct, but 500 writers of one row made 5,560 writes a second, not 32,215.

**Test.** `bigtable.TestBugAWriteThatWaitsForASilentServerOutlivesAnUnheardCancellation` and all four cases of `bigtable.TestBugWritesOnTheirWayFromAGatewayOutliveAnUnheardCancellation` failed 3 of 3 times before.
`client.TestASharedCallHasAGatewaysWritesInTheOrderInWhichTheyCame` fails without the ordering. `bigtable.TestABusyRowServesNearAndDistantCallersWhileOthersAreCutOff` and
`client.TestCallersThatAreSlowOrCutOffDoNotHoldUpThoseWhoShareTheirCall` guard the other writers.

**Cost.** A write to a row that has just been written takes another ping and another call, and later writes to the row wait for it. These are single runs of 3 or 4 s, with callers, gateways and the cluster in one process on three cores. No write failed in any.

| writers | rows a second, before | after | longest write, before | after |
| --- | --- | --- | --- | --- |
| 64, each of its own rows | 21,683 | 20,917 | 15 ms | 21 ms |
| 2,000, each of its own rows | 22,606 | 19,973 | 540 ms | 522 ms |
| 1 of one row | 2,028 | 1,170 | 6 ms | 3 ms |
| 16 of one row | 17,476 | 7,805 | 11 ms | 14 ms |
| 500 of one row, at two gateways | 38,821 | 27,304 | 33 ms | 45 ms |
| 500 that increment one row | 17,262 | 3,900 | 118 ms | 327 ms |
| 16 of one row, beside one that is 0.3 s away | 15,105 | 5,035 | 64 ms | 748 ms |
| 16 of one row at two gateways, beside 20 connections that are cut off in turn | 7,793 | 1,918 | 13 ms | 423 ms |
| 48 with batches of 20,000 new rows | 1,270,005 | 990,395 | 1.1 s | 1.7 s |
| 16 with batches that overlap, beside four that are 0.7 s away | 840,103 | 204,527 | 69 ms | 2.8 s |

In the last, the longest batch of a distant caller went from 2.1 s to 6.3 s.

**Second review.** Google's Go client wrote one row through two gateways, in single runs of 4 s on three cores. Counters were exact in every run in which no call failed. The review found four things.

- **The fix let many increments stop their row.** With 2,000 callers, 1,671 of 2,718 calls failed at their deadline of 20 s. Before the fix all 5,509 succeeded. Calls that waited for places filled the server's room for 256 updates,
  so the owners of the places could not come back. A gateway now has at most 16 updates of a row under way (`client/updates.go`), and pings those that wait. The same load then made 18,006 increments, the longest in 0.6 s, and 6,000 callers had no failure.
  `bigtable.TestBugManyCallersThatIncrementOneRowKeepEachOtherOut` fails without this. It cost 64 callers about a fifth of their rate. Sixteen gateways or more could still fill that room; this was not tried.
- **`UpdateBackup` had no ping.** One that was given up undid a later one, so the backup would have been deleted early. It now goes as a drop does
  (`bigtable.TestBugAnExpiryThatWasGivenUpBeforeItReachedAGatewayUndoesALaterOne`, which fails without that).
- **Distant callers hold up near ones** for longer than the limit of a second. That is open, as part of [B125](625-b125-distant-writers-keep-each-other-out.md). The fix stays, since the old bug lost writes.
- **A drop of a table or a family still outlives an unheard cancellation,** and takes what was written since (see the next section). It did so when it was held on its way
  to the master for a moment, and when it waited 1.5 s for the master's reading. It spared a table or a family that had been made anew. A drop of rows, held at each of its four calls, took no later write, and a change of a rule undid no later one.

A new gateway before real servers of 7b6468c served these loads without a failure. But those servers ignore *wanted*, and all four cases of the test of writes on their way lost rows
(`bigtable.TestBugServersOfAnEarlierVersionApplyWritesThatWereGivenUp`, an expected failure).
By reading, a server keeps no table of senders, and its history of rows has a fixed size.

A further review attacked the limit of 16, in single runs on three busy cores. 400 callers incremented one row for 17 s. Half cancelled at random within 0.3 s, and 40 named a family that did not exist. In one run all servers were killed meanwhile.
The row went on, the counter lay between the acknowledged calls and all calls, and no goroutine was left waiting for the limit. Only eight callers that waited had a failure, all at the kill. When 500 callers were cut off at once,
another's longest increment took 0.56 s. Memory was not measured. With all 400 on one connection, that connection stalled, with or without the limit: that is [B133](633-b133-many-cancellations-stop-their-connection.md).
By reading, `UpdateBackup` is sent after its ping, and only for the version that was read before it.

## A drop of a table or a family that waits for the master

**How it showed.** A drop passed its ping and waited for a silent master. Its caller gave up unheard and wrote a row. The drop then took that row.

**Cause.** One ping covered all the attempts, for up to 30 s.

**Fix.** The gateway pings again before each attempt to drop or alter a table, once the master has answered for its reading (`client.takesLaterWrites`).

**Test.** `bigtable.TestBugADropOfATableOrAFamilyOutlivesAnUnheardCancellation` failed 3 of 3 times before, and is no longer an expected failure.

**Cost.** One more round trip to the caller for each attempt. A caller whose every packet was delayed by 1.5 s could still drop a family and a table.

**Second review.** None yet.

**What this attempt did not mend** is in the next section.

## A drop of a table or a family that has passed its last ping

**How it showed.** A drop was held up for a moment on its way to the master. Its caller gave up unheard and wrote a row, and the drop took that row.
The native client had the same hole, and a second one: after its call had returned as unknown, servers acknowledged writes until the committed drop reached them.

**Cause.** No ping alone can close the gap, since the caller can give up just after its last answer. And nothing stopped writes between the commit and its arrival at the tablets.

**Fix.** The drop has two phases (`master/tables/closing.go`).

1. The master puts the key `closing/NAME` under its lease, and has every unfenced incarnation read it. They then refuse puts and additions to the table, or to the families, as *busy*.
   One that joins later, or was unused, reads etcd before it takes a tablet. So moves and recoveries change nothing.
2. The master waits for a renewal which shows that the caller was waiting after that. A gateway renews only after a ping. Then one transaction stores the drop, and requires and deletes the key.

If no such renewal comes, the master deletes the key, and so does the end of its term. A server opens the table only when it has read that the key is gone, and after that a record with no unfinished drop.
So if the drop lands, its caller gave up after every server had closed the table, and none of them has opened it since. The only clock is the one that dates a renewal, as for a drop of rows.

A flag in each tablet's row was the other way. But then a table with a tablet that cannot be served could not be dropped, and that is how such a tablet is got rid of.
For the same reason the master does not wait for a dead server with a log in doubt. It does wait until that server's data log is fenced.

Other changes of a table need none of this. A rule applies to later writes whenever it lands, and a late change undoes no later one.

**Test.** `bigtable.TestBugADropOfATableOrAFamilyOnItsWayTakesALaterWrite` is no longer an expected failure. For the native client there are `sim.TestBugADropOfATableOrAFamilyWhoseSenderDiesTakesALaterWrite`,
`sim.TestBugAnUnfinishedDropOfATableOrAFamilyTakesALaterWrite` and `sim.TestADropOfAFamilyWaitsForAFrozenServer`. All fail without the fix.
`sim.TestAFamilyStaysClosedOnAServerThatJoinsLater` fails if a new incarnation does not read etcd.
`sim.TestATableIsOpenedWhenTheMasterThatClosedItDies` and `sim.TestADistantClientDropsATableOrAFamily` are for progress.

**Cost.** One more key in etcd and one more call, which earlier versions ignore: their clients, masters and servers go on without this protection.
A drop of a family now waits for every server to answer or be fenced, as that of a table did. Writes to what is being dropped wait meanwhile, and for about a second if the caller has gone.
If the leader dies just then they wait for its lease to end, and while etcd is down. A server reads all tables' records once more when it joins.
A distant client needs several attempts. In the simulation, with requests that took 0.3, 1.5 and 4 s, the drop of a family went from 0.4, 3.1 and 12 s to 0.8, 11 and 24 s.

**Review.** Two faults were found and mended.

- The master passed over a dead server if either of its logs was in doubt. Its data log may be on other nodes, and not yet fenced. `wal.Seal` now says so, and the drop waits
  (`wal.TestBugOneLogInDoubtCountsAsTheFenceOfBoth`). No loss was seen: the server must also believe in its lease.
- The stop still applied after the commit. So if a renewal was late while a tablet was being recovered, a drop that would have succeeded returned as unknown.
  The rest of the work now has no stop (`sim.TestACommittedDropOfATableOrAFamilyOutlastsItsRenewals`).

`sim.TestAFamilyStaysClosedOnAServerThatWasUnused` fails if such a server does not read etcd again.
A throwaway test lost the caller at eight moments of each kind of drop, each with eleven faults of masters, servers and etcd. None of the 264 runs lost an acknowledged write or left a table closed.
While a family stayed closed for 4.6 s and 50 callers kept writing it, increments of another family in the same row took 35 ms at most.

## A drop of a table or a family in an upgrade

**How it showed.** A client that sent no terms dropped a family, and its call returned as unknown. Two later writes were acknowledged, and the drop took them.

**Cause.** The two phases were skipped for whoever could not take part. A master committed an old client's drop on arrival, and passed over an old server. A client sent its drop to an old master.

**Fix.** All three are refused as a failed precondition, with a message that says what to upgrade. The client knows an old master by its reading, which lacks *confirms*: that came after the two phases.
It takes a new reading before each attempt, so a master that has just been upgraded is not taken for old, nor one that has just been rolled back for new. The refusal is not *busy*, since each retry would close the table on the new servers for a moment, and an upgrade can take days.

**Test.** `sim.TestBugAnEarlierClientsDropOfAFamilyTakesALaterWrite` loses an acknowledged row without the fix. It used to require that the drop end as unknown. Now it requires the refusal and both writes, of all three kinds of drop, with no terms and with no stop.
`accidents.TestUpgradeRefusesDropsThatCouldTakeLaterWrites` has a real old master, server and command. It shows the refusals, and that the same client's drops succeed after the upgrade.

Other tests had to change. `accidents.TestUpgradeKeepsDroppedRowsDropped` required these drops to succeed beside an old server, and now upgrades that server first.
Three would have passed for the wrong reason, since their drops had no terms. The two in `sim/deleters_test.go` now send terms that never run out, and the web page in `e2e/webpages_linux_test.go` drops rows.

**Cost.** No table or family can be dropped during an upgrade from a1a94e4 or before, and afterwards none by a Go client of those versions.
Meanwhile `tern backup copy-in` makes its table and then fails, since it cannot drop its two drafts. The same command removes them after the upgrade.

**A review** rolled a real master back to 7b6468c. A client that had just dropped a table trusted its reading, and sent the next drop to the old master, which ignores terms and committed it.
Hence the new reading for each attempt, which costs a round trip to the master. `late.TestTheVersionOfANodeIsNeverRemembered` fails without it, and the real case is now refused.

## What is left, and why

**Servers of 7b6468c.** Such a server applies any write whenever it arrives: a request has no terms, epoch or version, and its timeout counts from its arrival. Take a delete that the gateway has sent, and that is held up.
In one history its caller waits. In the other the caller gives up unheard, and another client puts the row's cell again, with the same timestamp and value. The server then has the same row and gets the same delete.
It must apply it in the first history and not in the second, so no condition on the row can serve. Nor can the gateway hold back the later put, which need not pass through it.
So the only safe gateway sends such a server nothing. That was built, by refusing each attempt at a server that has no guard. No write then got through, and the test was stopped after 200 s.
In a rolling upgrade, a new gateway would refuse the rows of every server that is still old, while the old gateways beside it went on with no protection at all. That breaks the promise that an upgrade
shows clients no error (P63), and prevents the loss at only some gateways, so it was left out.

**Drops of tables and families in an upgrade** are still unprotected in three cases, which are known by reading and have no test of their own.

- The leading master and the client or gateway are both of a1a94e4 or before. No new program hears of the drop until it is committed.
- Such a server starts after the master has listed the servers, or is passed over as unused since no master has reached it yet, and is given a tablet of the table before the drop is finished. Only a new version of the cluster could keep it out. That was not built.
- The leading master is of ad33830, which has the two phases but lets an old client or server through.

**A proxy** that ends HTTP/2 answers pings and grants windows itself, and a stock client sends its whole request without waiting for anything from the gateway. So nothing that the gateway sends before it applies the request
can bring an answer from the caller, and two phases do not help: the proxy confirms them. The two histories of the second review stand. A proxy that only forwards TCP is no such case, since the caller answers the pings.

Three more ways were weighed, and none was built. The request's timeout is relative, and a proxy that holds it need not shorten it. A *first answer* of "try again" proves only that something repeats the call, which a proxy may do
by itself, and stock clients do not repeat drops or increments at all. And a gateway cannot refuse proxies as such: one that passes the headers on looks like a client. A time of sending in each request would narrow the case. But a drop has no such field, and that of a write (`idempotency.start_time`) is optional, and Google's Go client leaves it out.
