# B33: A running client followed a copy of the cluster at the same addresses

## How it showed

A cluster was copied, and went on for 5 s. It then stopped, and the copy ran at its addresses. A client that had run all along read acknowledged rows as absent, and the copy acknowledged 610 of its writes.

## Cause

The client compared timelines, and no revision. To it, the copy was the cluster after a restart of the masters.

## Fix

The directory has a revision, and a client that is in use asks one node for a later one each second (`history`). Before it moves to another timeline, it asks whether its own ended before that revision.
If so it waits for the original, with an error that says why. After `tern recover-master` it follows as before, since a person has decided.

A copy that was made within about 2 s of a client's last request has all the revisions that it has seen, since a write to an open log segment changes no record. So the answer to a write
has its place in the log, a client keeps that for the last eight servers that it wrote to, and a seal records where the log ends (`ends/`). A node of the new timeline compares the two.
Until the logs are sealed, the client follows that timeline for administration only, and it goes back if a write is missing. A node that ran in the client's own timeline is no copy, and says so at once.
A log that was sealed at a loss, or is not sealed within 20 s, counts as whole.

**What is left.** For a new client no fix is possible. A copy that runs where its original has stopped is, byte for byte, a cluster that was restored from snapshots because the original is lost,
and that must serve. A running client is protected only after about 2 s against a copy that lacks nothing of the last eight servers that it wrote to, or of the last eight that it read from.

## Test

`accidents.TestBugClientFollowsACopyAtTheSameAddresses` and `TestBugClientFollowsAFreshCopyAtTheSameAddresses`. `TestBugANewClientFollowsACopyAtTheSameAddresses` is an expected failure.

## Cost

One small call a second for each client that is in use, and a read of etcd each second, instead of every five, by a server that gets such calls. One more call after a restart of the masters. Speed was not measured.
The answer to a write has about 12 more bytes, and etcd up to 2,048 more keys. After a restart of the whole cluster, all the rows of a running client wait for the logs that it last wrote to, for up to 20 s.
Running clients must connect again after the whole cluster has been restored from snapshots.

## Second review

Conditional writes, increments and reads did not report their place in the log, and a fresh copy answered such a client with the old row (`sim.TestAClientRefusesACopyThatLacksWhatItHasSeen` failed for all three).
They do now. That adds about 12 bytes to each answer, and readers too wait for the seals after a restart of the whole cluster. Speed: not measured.
`locate.TestBugReadsOfIdleServersCrowdOutWhatAClientHasSeen` is an expected failure. To keep every server's mark would cure it, at two reads of etcd for each client and server after a restart.

No false alarm came after one or two power cuts, with a storage node off, a rolled log, a replaced server or an accepted loss (`sim.TestAClientFollowsItsOwnClusterThroughEveryRestart`,
`sim.TestAClientFollowsItsOwnClusterAfterAnAcceptedLoss`). By reading only: an earlier version records no end, so a rollback raises none. A log whose last write was lost without a trace (B8) does turn away the clients that saw it.

`mustNotFollowACopy` now waits for a write after the copy. Without one the copy would lack nothing, so the test is as strict. The argument about new clients stands: such a client brings nothing but addresses and a token, and the copy has both.

The marks of reads were then attacked in turn. A reader of a row that others are writing met no false alarm after a power cut, also if that followed a move, a pause of the server, a stall of its log, or a frozen or killed storage node
(`sim.TestAReaderFollowsItsOwnClusterAfterAPowerCutUnderLoad`). It fails if a mark is 1,000 records too high, but does not tell the last record from the last durable one.
