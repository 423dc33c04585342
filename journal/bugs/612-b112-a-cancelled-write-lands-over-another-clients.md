# B112: A cancelled write can land over another client's later write

## How it showed

In the simulation, a write was held up in the network and cancelled. Another client wrote the row, and then the first write landed. A sender that is killed looks the same to the server.

## Cause

Only its own sender can call an attempt off. Others are safe once it has [run out](502-b2-abandoned-writes-landed-late.md), as a rule after a second, and a cancelled call did not wait for that.
Each gateway is a client of its own. One that misses a pause (under 0.1 s, or with its clock stopped and its lease intact) may also send a write whose caller has given up.

## Fix

A call that is cancelled sends `call-off` to its node, and returns when that is answered or the attempt has run out. The node checks terms under the commit lock, so after its
answer the attempt is either in the log already or never will be. A write that leaves a shared call does the same. The others in that call are refused, and sent again.

**A sender that is killed** can neither call off nor wait, and a Bigtable client that cancels does not wait for its gateway to do so. So each attempt says when it was sent, by the server's clock and never too late (*wanted*), and by whom.
The server remembers by when each recent write had been made (`late.History`). Under the commit lock it refuses an attempt if another sender has written one of its rows since. A sender that lives sends it again, and one that has died does not.

That alone would keep a distant writer out of a busy row. So the refusal gives the write a *place* (`late.Queue`), which is kept for about a round trip. Other senders' later writes to those rows wait for it, and the next attempt gets through.
Places overlap, so many clients of one row share their round trips. If only some entries of a call were refused, the same request is sent again with the others marked as left out.

The history has about the last 300,000 rows, 49,000 calls or shared rows, or 15 s, whichever is least. An older attempt is refused as if its rows had been written, and its place then gets it through.

A gateway that has not yet acted on a cancellation is a sender that lives: that is [B40](540-b40-a-drop-held-up-in-a-gateway.md). Clients and servers of 7b6468c or 54a231f work as before. The writes of older clients are protected, but are never refused.

## Test

`sim.TestBugACancelledWriteUndoesAnotherClientsNext`, `sim.TestACancelledChangeReturnsOnceItCannotLand` and `sim.TestACancelledWriteInASharedCallUndoesNobodysNext`.
The tests of the other defences now garble `call-off`, which would otherwise stop their attempts first. They also take *wanted* out of the held attempt.

For a sender that dies: `sim.TestBugAKilledSendersWriteUndoesAnotherClientsNext`, `sim.TestAKilledSendersChangeUndoesNobodysNext`, `late.TestAHistoryRefusesWhatAModelDoes` and a planted bug.
For progress: `sim.TestADistantWriterGetsIntoABusyRow`, `sim.TestAKilledSendersPlaceLapses`, `sim.TestManyClientsOfOneRowShareRoundTrips`, `sim.TestClientsThatShareASumAddToItOnceEach` and
`late.TestAFloodOfOtherRowsLetsNoLateWriteInAndKeepsNoLiveOneOut`.

## Cost

The protocol has one more call. A cancelled write takes one more round trip to return, or up to a second if its server is silent; longer if it is large, or attempts there have lately run out.

Terms have two more fields and errors one, and `write` can mark entries. Noting a row under the commit lock took 22 ns in `late.BenchmarkHistory`, and a history has up to 6 MiB. One made of maps took 22 MB, and failed `e2e.TestAServersLiveHeapIsWhatItAccountsFor`.
A call is sent twice if another client or gateway writes one of its rows at the same time. In the simulation, 16 clients of one row on links of 50 ms took 165 ms for each append. A distant writer holds up the other writers of its rows
for its round trip, and one that has died for 0.1 s and twice its request's delay. Very distant writers of one row can keep each other out ([B125](625-b125-distant-writers-keep-each-other-out.md)).

## Second review

The first test fails on the code before the fix. The tests that garble `call-off` are as strict as they were: a true one would stop the attempt before the defence that they are for. The planted bugs in those defences are still caught.
In the table of rights, `call-off` is open to every token, as `elapsed` is. It needs the attempt's random name. After one pause of its server, a cancelled write returned 2.9 s late ([B123](623-b123-a-cancelled-drop-returns-late.md)).

The fix for senders that die was at first thought too dear. But a row need not be held as a rule: the server could refuse a write whose row has been written since it was sent, and a live sender would send it again.
But a distant writer of a busy row would then never get through, so holding is needed as the last resort, and either way the server must remember when each row was last written. That has since been built.

**The fix for senders that die** was attacked later. Three faults were found, and two are fixed.

- The entries to send again were listed in a new field. A server that had been put back to an earlier version meanwhile would ignore it, and apply the others twice. They are now marked in a way that 7b6468c and 54a231f refuse as malformed
  (by reading; `client.TestAnOlderServerAppliesNoEntryOfAResumedWriteTwice` has a stand-in).
- A write that took 25 s to arrive never got through while another client wrote any other row: the history had forgotten, and the place lapsed after 10 s. A place now lasts up to 10 min, but yields after 10 s to a write that wants one of its rows
  (`sim.TestAVerySlowWriterGetsIntoARowThatNobodyElseWrites`, `late.TestASlowWritersPlaceYieldsToAnotherSender`).
- [B125](625-b125-distant-writers-keep-each-other-out.md) is open.

In 70 simulated runs, five clients sent adds, appends and ordered puts to six rows, with delays and cancellations, through splits, moves, drops and fenced servers. Nothing was lost, applied twice or reordered.
The tests that take *wanted* out still catch the five planted bugs of the other defences.

Real processes, with one server, shared four cores of a busy machine for one run of 6 s each. With the check, 32 clients made 30,173 increments of one row, and 59,552 without it. Six clients wrote 1,487 batches of shared rows against 3,130,
and 394 batches of 50,000 rows of their own against 450. No call failed or took over 0.9 s, and the sums were exact. So they were with nodes of 7b6468c.

**Those two repairs** were attacked in turn, and nothing broke. A server refuses sizes that are zero, the lowest integer, or negated and too large or too few, and applies no entry that is left out (`clustertest.TestMalformedRequestsAreRefused`).
The client's `keepOnly` was only read. For places that yield, eight senders with delays of up to 30 s, who gave up at random, wrote six rows through a `late.Queue` and a `late.History`, under the race detector.
In 200 runs, 47,854 writes were applied and 4,010 came back to a place that had ended. None landed over a later write, and no place was left behind. That test was not kept.
