# B33: A running client followed a copy of the cluster at the same addresses

## How it showed

A cluster was copied, and went on for 5 s. It then stopped, and the copy ran at its addresses. A client that had run all along read acknowledged rows as absent, and the copy acknowledged 610 of its writes.

## Cause

The client compared timelines, and no revision. To it, the copy was the cluster after a restart of the masters.

## Fix

The directory has a revision, and a client that is in use asks one node for a later one each second (`history`). Before it moves to another timeline, it asks whether its own ended before that revision.
If so it waits for the original, with an error that says why. After `tern recover-master` it follows as before, since a person has decided.

A copy that was made within about 2 s of a client's last request has all the revisions that it has seen, since a write to an open log segment changes no record. So the answer to a write
has its place in the log, a client keeps that for each server that it has used, and a seal records where the log ends (`ends/`). A node of the new timeline compares the two.
Until the logs are sealed, the client follows that timeline for administration only, and it goes back if a write is missing. A node that ran in the client's own timeline is no copy, and says so at once.
A log that was sealed at a loss, or is not sealed within 20 s, counts as whole.

**What is left.** For a new client no fix is possible. A copy that runs where its original has stopped is, byte for byte, a cluster that was restored from snapshots because the original is lost,
and that must serve. A running client is protected only after about 2 s against a copy that lacks nothing that it has written or read itself.

## Test

`accidents.TestBugClientFollowsACopyAtTheSameAddresses` and `TestBugClientFollowsAFreshCopyAtTheSameAddresses`. `TestBugANewClientFollowsACopyAtTheSameAddresses` is an expected failure.

## Cost

One small call a second for each client that is in use, and a read of etcd each second, instead of every five, by a server that gets such calls. One more call after a restart of the masters. Speed was not measured.
The answer to a write has about 12 more bytes, and etcd up to 2,048 more keys. After a restart of the whole cluster, all the rows of a running client wait for the logs that it last wrote to, for up to 20 s.
Running clients must connect again after the whole cluster has been restored from snapshots.

## Second review

Conditional writes, increments and reads did not report their place in the log, and a fresh copy answered such a client with the old row (`sim.TestAClientRefusesACopyThatLacksWhatItHasSeen` failed for all three).
They do now. That adds about 12 bytes to each answer, and readers too wait for the seals after a restart of the whole cluster. Speed: not measured.
`locate.TestBugReadsOfIdleServersCrowdOutWhatAClientHasSeen` showed that a client kept the marks of only eight servers: see below.

No false alarm came after one or two power cuts, with a storage node off, a rolled log, a replaced server or an accepted loss (`sim.TestAClientFollowsItsOwnClusterThroughEveryRestart`,
`sim.TestAClientFollowsItsOwnClusterAfterAnAcceptedLoss`). By reading only: an earlier version records no end, so a rollback raises none. A log whose last write was lost without a trace (B8) does turn away the clients that saw it.

`mustNotFollowACopy` now waits for a write after the copy. Without one the copy would lack nothing, so the test is as strict. The argument about new clients stands: such a client brings nothing but addresses and a token, and the copy has both.

The marks of reads were then attacked in turn. A reader of a row that others are writing met no false alarm after a power cut, also if that followed a move, a pause of the server, a stall of its log, or a frozen or killed storage node
(`sim.TestAReaderFollowsItsOwnClusterAfterAPowerCutUnderLoad`). It fails if a mark is 1,000 records too high, but does not tell the last record from the last durable one.

## Clients of many servers

**How it showed.** A client read a new row, and then rows of twelve idle servers. A copy that lacked only the new row gave it the old one.

**Cause.** There were three.

1. The client kept the marks of the last eight servers that it read from, and of the last eight that it wrote to.
2. The key of a log's end was its incarnation modulo 2,048. Incarnations are revisions, and not consecutive, so among 600 servers one end could replace another. That log then counted as whole.
3. A call could pass the client's check in the old timeline, enter the new one while it looked up its server, and be sent there unchecked.

**Fix.** The client keeps one mark for each server. Beyond 4,096 it forgets the one that has not answered for longest. Each end has its own key, and the collector deletes all but the last 2,048.
While the check is undecided, the client's pool of connections refuses to send reads and writes. It learns that together with the timeline, so no call falls between the two.

A node no longer reads two keys for each mark. It lists all ends and incarnations once in a timeline, and keeps them. While a client waits, the node looks at one of that client's open logs. It lists again when that one is sealed, at most twice a second.

**Test.** `sim.TestAClientThatUsesManyServersRefusesACopy` has 13 servers. It failed 10 of 10 times before, and 14 of 30 times with the third cause left in. `TestAClientThatUsesManyServersFollowsItsOwnCluster` looks for false alarms.
`locate.TestBugReadsOfIdleServersCrowdOutWhatAClientHasSeen` now has 1,000 idle servers, and reads the marks from their new place. `registry.TestAShortLogIsFoundAmongThoseOf600Servers`, `TestClientsThatWaitFor600LogsCostFewReadsOfEtcd`
and `TestTheEndsThatWereRecordedLastAreKept` have the logs of 600 servers, in an etcd in memory. No real cluster of that size was run.

**Cost.** After a restart of the whole cluster, a client waits for the logs of all the servers that it has used, and up to 0.5 s more. The limit is still 20 s. Each of its questions then carries all its marks. Speed was not measured.

**Second review.** It held. A client of 13 servers wrote, incremented, scanned and used bulk writers through 120 restarts in the simulation: one or two power cuts, the masters alone, the masters with most servers,
and a server that stayed off. It refused nothing, and could read every server again within 2 s. With real processes, an import by this version and one by 7b6468c ran through four kills of every node, one of them an upgrade from 7b6468c. Both wrote all 550 rows.
The stale entries of a node's list and the trimming of `ends/` were only read.

With the third cause put back, the simulation's test failed only 2 of 20 times. `locate.TestNoRowIsSentInATimelineThatIsNotChecked` now shows that cause without a race.

## Review of 2 January 2027

Assume that a new client brings only addresses and a token, and that a copy has both and is meant to serve. In one history the client is the copy's, and in the other the original's.
It sends the same bytes in both. The marked test has both clients: it requires that the copy serves the first, and that it does not serve the second. So it cannot pass.

"Byte for byte" claims too much, though. [B11](511-b11-a-copy-deleted-the-originals-files.md)'s record of places tells a copy in other folders from its original, so such a copy could serve nobody until a person confirmed it.
A prototype held back a master whose place had changed. With real processes, restarts still passed, and the copy served nobody. So the marked test and `accidents.TestCopyTakesAServersAddress` failed,
since both require that a copy serves. It was dropped: it stops every move or restore until a person comes, helps only until then, and misses a snapshot of a block device.

## Copies of files, at any age

A running client that was idle, or that the lost writes had not reached, followed a fresh copy. So did a running server.

**Fix.** A storage node now knows when its folder is a copy ([B44](544-b44-most-domains-know-no-better.md#folders-that-are-restored-as-files)). If only such nodes confirm a timeline, the history says so.
No client or server of an earlier timeline follows it, unless a person has recovered the masters, and its nodes give callers of the last timeline no grace. One vote from an original folder is enough to raise no alarm.
The copy still serves new clients, so no restore waits for a person.

**Test.** `accidents.TestBugAnIdleClientFollowsACopyAtTheSameAddresses` and `TestBugAServerFollowsAFreshCopyAtTheSameAddresses` failed before.

**Cost.** If the masters restart while all storage nodes start on moved or restored folders, running clients must connect again, and running servers exit with 3, even if nothing was lost. A new field in the history.

**What is left** for a running client is a copy of whole disks, and no fix is possible there. Let the client's last request end, and let the disks be copied. In one history power is then cut, and the machines boot again.
In the other a second client writes a row, the machines stop, and the copy boots in their place. The first client and every node that runs have the same state in both. It must be served within 60 s in the first,
and the same answer is stale in the second. To ask more often than once a second would only move the moment of that last request.
