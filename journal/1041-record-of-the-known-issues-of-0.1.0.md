# The known issues of 0.1.0

This is the release's list, with the conditions of each bug, the ways to avoid it, and the stalls that were seen. It missed [many more](2000-record-of-every-known-bug.md).
The [README](../README.md#known-issues) has what is open now.

## Stops and hangs

**A restarted storage node can take minutes to be ready.** With [105 servers at the full rate](1037-the-check-of-the-release-on-many-machines.md) it took up to 11, and a power cut of all stopped service for 7.5, against the promised one.
Nothing was lost. The cause is not known, and there is no test. Restart one storage node at a time, and wait until it is up. In that run batches also stalled for up to 9.8 s.

| bug | what happens, and when | how to avoid it | test |
| --- | --- | --- | --- |
| [B61](bugs/561-b61-a-log-was-smaller-than-its-flush.md) | Writes that shrink far more in the log than in files are logged while room is ample. If the disks fill before their flush, a crash leaves their tablets unserved until there is room. Nothing is lost. | Add storage. | `TestBugALogFromAmpleTimesOutgrowsItsReserve` |
| [B68](bugs/568-b68-a-restarted-master-gave-up-its-vote.md) | A master that restarts has no vote for about a second if its folder is damaged or old, or if it is one of five that missed a change of members while another is off. If the quorum ends meanwhile, the cluster waits for the other masters, or for `tern recover-master`. | Restart one master at a time. | `TestBugAMemberThatMustCatchUpHasNoVoteMeanwhile` |
| [B69](bugs/569-b69-a-stray-storage-node-blocked-a-restart.md) | A stray storage node that has seen a log's roll or a table's change which the masters lack, and first arrives while they restart, keeps them from serving. | Stop that node. | `TestBugStrayStoreWithALostStampBlocksTheRestart` |
| [B82](bugs/582-b82-recoveries-that-can-pass-a-minute.md) | A recovery can pass 60 s with large logs: after most masters freeze, which fences every server; with few survivors; or after a power cut with one node off. | Lower `--log-bytes`. | `TestBugAFreezeOfTheMastersCostsEveryServerARecovery`, `TestBugALongReplayBeginsOnlyAfterTheWaitForAStorageNode` |
| [B83](bugs/583-b83-lesser-stops.md) | Lesser stops. While a client whose requests take over 5 s drops rows, the table's other drops wait for up to twice its delay. A drop of rows that takes over 0.2 s from the master to its tablet, as on busy cores, can be overtaken for as long as others keep coming. | Drop rows from near the cluster, and one range at a time. | `TestBugASlowClientHoldsUpOtherDrops` `TestBugADropThatIsSlowInsideTheClusterIsOvertakenWithoutEnd` |
| [B125](bugs/625-b125-distant-writers-keep-each-other-out.md) | A distant writer of a busy row holds up the row's other writers for its round trip, or twice that if it gives up. Batches and writes of over 16 KiB can time out there, if the requests of several clients take 0.8 s or more to arrive. So can any write whose requests take over 10 s. | Write a shared row from near the cluster. | `TestBugDistantCallersOfAGatewayHoldUpANearWriterOfTheirRow` |
| [B172](bugs/672-b172-lost-revisions-shut-out-clients.md) | The masters lose last revisions that no storage node saw. If nodes in two failure domains did not run through that, and one of them misses the vote or is not on its own folder, then the clients, servers and master that saw those revisions stay out. Nothing is lost. | Connect again, restart those servers, and move that master's folder aside once every storage node has joined. | `TestBugAClientStaysOutThoughTheLateStorageNodesAgree` |
| [B198](bugs/698-b198-a-lost-offsite-log-cannot-be-given-up.md) | If the off-site copy has lost or damaged an object of log, the restored tablets that need it never serve. `tern accept-loss` cannot give it up. | Put the object back, or restore an earlier point with `--before`. | `TestBugALostOffsiteLogCannotBeGivenUp` |

## What one client can do to the others

| bug | what happens, and when | how to avoid it | test |
| --- | --- | --- | --- |
| [B87](bugs/587-b87-reads-held-memory-that-no-budget-counted.md) | A read with a slow filter on a very large row keeps others from reading cells of over about 16 MiB on that server, for up to 20 s and 1 s for each 4 MiB of the row, or longer while filters outnumber the cores. A caller that keeps sending many such reads can keep them out for as long as it does. | Revoke that caller's token. | `TestBugManySlowFiltersKeepOthersFromLargeRows` |

## Other broken promises

| bug | what happens, and when | how to avoid it | test |
| --- | --- | --- | --- |
| [B104](bugs/604-b104-a-catalog-that-freezes-at-a-commit.md) | Stalls of 1 to 6 s: if the catalog freezes at a commit (the test), on a full link, and [with no proven cause](#stalls-with-no-known-cause). With far too few cores they have reached 26 s, and held up the first reads of new clients too. | Nothing. | `TestBugACatalogThatFreezesAtTheCommitStallsATablet` |
| [B92](bugs/592-b92-deleted-rows-stay.md) | The key of a deleted row stays in the catalog while a tablet begins at it. If it began or ended a slice or a dropped range, it may stay in the catalog's files until `tern compact`. | Put no secret in a row key. Or `tern merge` that tablet with the one before, and then `tern compact`. | `TestBugADeletedRowsKeyStaysAsATabletsStart` |
| [B105](bugs/605-b105-looser-tests.md) | Some tests are still looser under the race detector than without it. The simulation has an eighth of one core's random trials, and not the fixed blows at every message of a split, move and merge. `clustertest` has timeouts four times as long, and a quarter of the model test's steps. Three tests of `bigtable` have a tenth of their size, and one of `archive` a fiftieth. Four of `e2e`, which measure memory, those of `registry` that write thousands of stamps, and the slow tests run only without the detector. | Nothing. CI runs them all at full size without the detector. | `TestBugTheRaceDetectorRunsFewerTrials`, `TestBugTheRaceDetectorHasFewerStepsAndMorePatience`, both with `-race` |
| [B123](bugs/623-b123-a-cancelled-drop-returns-late.md) | A write or drop that is cancelled while its node is silent returns within 2 s, unless the link is very slow. If two small calls in a row have taken over 0.75 s, it waits for about twice that time. A drop whose renewals keep coming late waits longer too. The wait takes up to 1.75 s, so a caller that is short of cores can pass the 2 s. Just after a link has become that slow, a large write that is seconds on its way may be refused and sent again. | End calls by deadlines. | `TestBugACancelledWriteWaitsLongOverAVerySlowLink`, `TestBugALateRequestIsRefusedOverALinkThatHasJustSlowed` |
| [B193](bugs/693-b193-a-silent-relay-in-a-large-cluster.md) | With 70 servers or more, a silent relay stalls writes of 30 shares or more for 2.5 s or longer if its deputy is slow too, or is swamped by the questions of thousands of writers. It is about 1.3 s if the deputy had only just heard the relay. | Nothing. | `TestBugASilentRelayAndDeputyStallALargeClustersWrites` |
| [B176](bugs/676-b176-late-expiry-in-large-clusters.md) | Cells whose timestamps fall within a server's last silence expire late by it, though the clocks are right: after a power cut of all, beyond the outage itself; above 16 machines after `tern recover-master`; and rarely above 650 servers when a busy machine dies. | Nothing. `tern confirm-time --expire` ends the lag. | `TestBugCellsExpireLateAfterTheMastersOfALargeClusterAreRecovered`, `TestBugTheLastCellsBeforeAPowerCutAreLaterThanItsLength` |

## Gaps without a test

[The promise check](990-the-check-of-carried-records-and-the-copy.md) found these.

- **What is left of [B194](bugs/694-b194-a-round-stays-one-answer-behind.md).** The off-site copy gets no point while tables keep being made faster than the servers can ship them. Its age shows that truly.
- **One more case of B176.** A server freezes and is fenced, and the leading master changes before it joins again. Cells from its silence can then expire late, though its machine stayed up.
- **A server that keeps stalling** once still had tablets after 30 s, [on cores that were 99% busy](../test/promises/runs.md#29-the-release). The cause is not known.

The off-site copy needs spare cores. A server that writes its log faster than it can upload it stops all points until the load eases. On [full cores](1025-the-check-of-the-offsite-targets.md) the copy became 216 s old, which its age showed.

**What is left of [B197](bugs/697-b197-cancelled-reads-kept-a-connection-behind.md).** On a gateway that is short of cores, a flood of cancelled calls may still hold up the writes of the same connection, if their headers are over 1 KiB or no call on it has succeeded yet.

**A server that was frozen through a whole upgrade** once neither exited nor logged why within a minute of waking, on a crowded machine (`TestTheNextVersionRollsIn`). The cause is not known. Upgrade and restart it.

**The record of the time only grows.** A pause or the death of a busy machine can add a step to it, and a record with thousands has not been measured.

## Stalls with no known cause

No request is meant to [wait for over a second](../docs/design/guarantees.md#how-long-a-request-can-wait). That limit is not always met (B104).
Every answer was right in each of these cases. If you meet one, look for [`slow request`](../docs/operating/monitoring.md#logs-and-profiles) in the servers' logs.

| where | what was seen |
| --- | --- |
| [Eleven busy machines](460-the-check-on-eleven-machines.md), with faults at the full rate and clients that read whole tables | 7 to 12 stalls in half an hour, of up to 2.3 s. Most came while a machine was short of cores, or tablets moved. |
| [One machine](308-the-check-once-more.md), at the full rate | Three of 7.6 million scans took 1.05 to 1.12 s. With the data directories in memory, half an hour had no stall. |
| One disk at its limit, with all three copies on it | Writers fell up to 4.9 s behind, though no call took over 0.96 s. |
| [1,000 nodes on shared machines](942-record-of-a-thousand-nodes-with-relays.md) | Every batch waits for the slowest machine, and nothing moves tablets off one that is merely slow. With no fault, 16 writers fell 1.9 s behind. With a zone down and its tablets back, batches of 2,000 writers still took up to 10 s. |
| [70 servers or more](943-two-thousand-writers-and-one-slow-machine.md) | Wide writes back off by design. After a machine was slow for 2 s one took 8, and after a loss they ended up to 21 s after the tablets were back. |
| [The promise check](../test/promises/runs.md), on cores that are 85% busy | A few stalls in each run, of up to 1.7 s. With far more work than cores, stalls have reached 26 s, calls have outlasted their contexts by over 2 s (B123), and drops of rows have failed for minutes (B83). |
