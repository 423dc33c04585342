# Bugs found by fault tests

One entry for each: what it was, how it was found, the fix, and the test that now guards it.

- **A late copy of a new table's rows brought back a tablet that had been merged away.** Creating a row expects "no row", which is
  true again after a merge. The catalog then had an overlap, and the table could not be looked up any more. Suspected on reading the
  code for conditions that can come true twice, and shown by delaying the master's first catalog write for 8 s in the simulation; 400
  random schedules had passed. Now the catalog's server makes such a row only while, under the row's lock, etcd says that its table is
  being created. `sim.TestALateCreationRevivesNoMergedTablet`.
- **The same late write brought back the rows of a dropped table.** A client that knew the table then waited for an owner for ever,
  and was never told that it was gone. Found by asking what else deletes a row; the same fix.
  `sim.TestALateCreationRevivesNoDroppedTable`.
- **A deposed master could drop the rows of a new table.** Having marked a table for dropping, it read the record again by name. If its successor had meanwhile
  finished the drop and made a table of that name, it went on with that one's ID, and servers obey any master. Found by reading, and shown in the simulation (258).
  The write now returns the record. `sim.TestADeposedMastersDropSparesTheNextTableOfThatName`.
- **A server could say "not done" of a drop of rows that had landed.** If the commit's answer was lost and the server was replaced
  before it asked again, it got a conflict. A master that had not yet heard of its death would have had the new owner drop the rows
  again, with all that had been written since. Suspected on reading, and the wrong answer shown by pausing the server at that step. It
  now says "unknown", which the master does not repeat. `sim.TestADropOfRowsThatMayHaveLandedIsNotCalledUndone`.
- **`tern check` passed while a copy of an open log segment was damaged,** and nothing repaired it. Found by `tern bench chaos --faults
  rot`. Each node now checks and mends such a copy as far as it has synced it. `e2e.TestRotInAnOpenSegmentIsFound`.
- **Dropping rows made no room in a full cluster.** Other tablets kept the shared files alive, and the sizes of the cut slices were guesses
  that hid how much was dead. Found by filling real processes with `--capacity`. Dropping rows now measures, and a full cluster vacates
  sparse files at once. `e2e.TestFullCluster`.
- **A server that was told to stop closed its connections as soon as its last tablet had left,** so a write already on its way got an unknown outcome. Found in one of 40 runs of `TestServersThatAreToldToStopHandOverUnnoticed`, which guards it. The server now goes on answering for half a second (072).
- **One machine's clock could expire data early, for good.** The horizon was the median of the leading master's clock and each server's, so a
  machine that ran both had two votes. Suspected on reading, and shown on separate machines: with one other server, a jump of five hours
  took a cell that had an hour to live. A machine now has one vote. `master.TestOneMachinesClockCannotMoveTheHorizon`.
- **A server cut off from the storage nodes, but not from the masters, kept its tablets and could not serve them.** Its lease held, so a
  partition of 75 s cost 77 s. Found on separate machines (095). Its log now gives up after 15 s, if the registry says that the storage
  nodes are sound. `sim.TestAServerCutOffFromStorageGivesUpItsTablets`.
- **After a survey that had waited for the catalog, the collector rested nine times as long,** up to five minutes, and nothing was deleted.
  Suspected when stores held 3.7 GiB each for 0.2 GiB of tables after a power cut, and shown in the simulation. It now rests for work only.
  `sim.TestASurveyThatHadToWaitDoesNotHoldUpCollection`.
- **A storage node that came back in the middle of a seal cost acknowledged rows.** With one disk rolled back and a second node declared
  lost, a seal must refuse. It asked twice whether that node was absent: "yes" excused it from being heard, and a moment later "no" took
  it off the count of losses. The log was closed 300 rows short. Found by `e2e.TestLogInDoubtIsNeverGuessedAt`, once, under the race
  detector. Absence is now part of the node's testimony, fixed when it is asked. `wal.TestANodeThatReturnsDuringASealIsNotCountedAsHeard`
  failed 12 times of 12 before, and passes 12 of 12.
- **A disk that went back in the middle of a seal was believed.** A seal may wait three seconds for a lost node. If another had vouched for
  its disk, and in that time restarted at the same address with an old copy of it, the old copy was read on the strength of that word. The
  log was closed 10 records short, though the signs were there. Found by looking for siblings of the bug above. An end that rests on what the
  disks lack now has their nodes vouch again, after the reading. `wal.TestADiskThatGoesBackDuringASealIsNotBelieved` failed 6 times of 6 before.
- **On a starved machine a stopping server gave up on its last tablet after 4 s,** while the master was still at work, and a caller got an
  unknown outcome. Found by `TestServersThatAreToldToStopHandOverUnnoticed` under the race detector. The server now waits 20 s as long as a
  master is polling it.
- **One flush that took over 0.4 s reached callers as pushback.** Found by `TestLogsAndFilesThatNothingNeedsAreDeleted` in the same run. A full
  buffer is now a stall that clients wait out; only merging debt is reported to the caller.
- **A node of a local cluster could not restart, because an outgoing connection had taken its port.** Free ports were drawn from below
  32768, and on some machines outgoing ones begin at 16384. Found by `tern bench chaos` on such machines, in 4 runs of 12; no answer was
  wrong. The range is now read from the kernel. `local.TestFreePortsAvoidThoseOfOutgoingConnections`.
- **A frozen master stalled writes for up to 2.3 s.** A log's roll held up appends until etcd answered. Found by `BenchmarkStallOfMaster`
  and by a power cut on separate machines. Records now go to both segments meanwhile (190). `sim.TestNoReadOrWriteWaitsForARoll`.
- **A server that was cut off from other nodes, but not from etcd, kept its tablets for as long as that lasted,** and a leading master
  in that state recovered nobody (191). `sim.TestAServerThatIsCutOffIsFencedAndNoOther`, `sim.TestALeaderThatIsCutOffMakesWay`.
- **Copying a backup to a slow place started tablets over,** since a busy server cut the waiting caller off. Found by a trial with a
  place that took a second for each piece (203). `archive.TestAnAnswerIsNoMoreThanAPiece`.
- **One broken link between two owners of the catalog fenced both, and one of them again later.** Each "could not reach the catalog".
  With a cut through the middle of a cluster whose catalog was spread, every server was fenced. Suspected on reading: the tests had one
  owner. One side is now taken to be sound, and never are most servers fenced. `master.TestOnlyOneSideOfACutThroughTheCatalogIsCutOff`,
  `sim.TestOneBrokenLinkBetweenOwnersOfTheCatalogFencesOne`.
- **A server that was cut off became an heir whenever the catalog's server froze.** A round without the catalog judges nobody else, and that
  passed for a pardon. In the simulation the frozen server's tablet got an owner after 23 to 27 s, and now does after 4.3 s. A pardon takes
  five rounds. Suspected on reading. `sim.TestAServerThatIsCutOffStaysShunnedWhileTheCatalogIsRecovered`.
- **The first tablets of a convoy had no server while the later ones were flushed.** A release of over 32 MiB of buffers took several
  flushes, and the new owner was called only after the last. Suspected on reading, and shown with slow files. A server now releases one
  flush's worth, and the master hands those over before it asks for more. `sim.TestNoTabletOfAConvoyWaitsForTheFlushOfAnother`.
- **A healthy server was fenced because its connections were reset every second or two.** One failed call on an idle connection counted
  as a miss. Found when the mutant that resumes a scan one row late went uncaught: its test resets connections, and ended early once the
  server had been replaced. A call now tries again for the whole of its timeout, and that test fails if anybody is fenced.
  `sim.TestOneBadObserverFencesNobody`.
- **A burst of drops of rows had a tablet refuse its writes.** Each drop added a layer and spoilt the running merge (215).
  `sim.TestABurstOfDropsHoldsUpNoReadOrWrite` failed in both of its cases before.
- **A bucket that hung held up requests that did not need it:** reads at servers and at gateways, a tablet that had stopped for a move or a drop,
  and puts that shared a call with an addition (216). `e2e.TestReadsThatWaitForTheBucketLeaveRoomForOthers`, `TestNoTabletStandsStillForTheBucket`
  and `TestAPutDoesNotWaitWithAnAdditionThatNeedsTheBucket` each failed before.
- **Strangers at etcd's ports could use up a master's files,** after which it took no connection from a peer, even when they had gone (220).
  `e2e.TestAttacksByFloodsAtEtcdLeaveAMasterItsFiles` failed at both ports before.
- **A wiped master ended as it rejoined.** etcd checked the new list of members against a peer that still had the old one. `e2e.TestChaos/empty_disks` met it
  once, on a busy machine. We made it try again, which cured only half: from a peer that lagged further it took up its removed identity, and was thrown out. It now
  waits until its peers list the new one (258). `etcd.TestAWipedMemberRejoinsPeersThatLag`.
- **At 1,000 nodes, a check stalled writes, and a client took 69 s to find the tablets of 30 dead servers** (124). Found by `tern bench scale`.
- **While servers were doubled, batches fell 1.7 s behind.** No tablet stood still that long, but with six servers giving tablets away, some
  tablet was always closed, and every batch needed them all. Convoys now leave in waves, and all servers rest between them. Found by the check of 230.
- **Not explained: once, a besieged server took 1,864 MiB where 1,728 are promised** (`e2e.TestThousandsThatNeverRead…`, on a crowded machine).
  Eighteen more runs, some on two cores, peaked at 1,190 to 1,319. Huge pages can hold memory that Go does not count, so they are no longer asked for beyond
  the budgets; that this was the cause is a guess. On two cores the test failed in about half its runs because no Bigtable call got through in its 12 s. That had two causes in the server, which are fixed ([336](336-why-the-siege-test-failed.md)).
- **A gateway whose places were full of one table's stuck reads also ended another table's,** if that was slow for a quarter of a second.
  Each table now has a few reads spared. `e2e.TestReadsThatWaitForTheBucketLeaveRoomForOthers` met it under the race detector, on a busy machine.
- **After servers were doubled, the load stopped spreading halfway.** A rule against noise among hundreds of servers kept slight tablets still once the
  gap was under 20,000 a second. It no longer applies towards a server that holds much less. Found by the check of 230.
- **One of three masters ended at its start on a bucket.** All tried the bucket at once, and the store failed one's delete. That delete is now tried
  again. The check of 230 met it in one start of four. `s3.TestATrialOutlastsADeleteThatFailsOnce`.
- **Three waits over the limits** (230; for the first and the last, see 240 and 241). A frozen master held writes for 1.6 s, and a doubling a batch for 1.02 s. After a power cut from which
  one of four small machines did not return, some writes waited about 61 s more.
- **Under the race detector, with 32 clusters at once on one machine,** TLS handshakes passed their 2 s in two tests of `e2e`, and `clustertest` once stood still
  for longer than a lease. No answer was wrong. That step of CI now runs six at a time; the tests are unchanged.
- **One drop of a table could be overtaken by others for as long as they kept coming.** They now queue ([264](264-drops-of-tables-take-turns.md)). Found by Google's tests
  in `compat/run`. `sim.TestNoDropOfATableIsOvertakenAgainAndAgain`.
- **After many deaths, a client that read from all their heirs ran out of files,** and stood still until its idle connections were closed ([250](250-connections-that-bursts-left-behind.md)).
  Found by `tern bench scale`. `rpc.TestBurstsToOneNodeAfterAnotherLeaveFilesForTheNext`.
- **Clients that waited for a dead server's tablets slowed its recovery with their look-ups** ([251](251-look-ups-take-turns.md)). Found by `tern bench scale`.
- **A sealed segment was never healed if one of its nodes had missed the fence,** and the dead writer had not hung up. A seal needs only two nodes, and the third
  went on listing its copy as being written. `wal.TestDamageInDifferentPlacesIsMerged` met it once, on a busy machine. The node now also believes the registry.
  `wal.TestASegmentIsHealedThoughANodeMissedTheFence`. Reading the code found five more, which are in [255](255-the-data-path-read-again.md).
- **A change of the settings that reached etcd late undid a later one,** and after one of unknown outcome, or two at once, the leader went by other settings
  than etcd had. The write is now conditional, changes take turns, and the leader reads them again every 2 s. Found by reading.
  `sim.TestALateSettingDoesNotUndoTheNext` and the two beside it each failed before.
- **A change of the settings, a drain, or the forgetting of a store was called refused when it got no answer,** though it might have been made. The client
  sent it again as it does a read, and forgot the doubt. Found by `sim.TestTheLeaderFollowsASettingWhoseCallerGaveUp`.
- **A look-up that came to the end of its table kept its turn while it waited for the storage nodes,** so a server answered one for each core in a round trip.
  That is every first look-up of a small table. Found by reading. `sim.TestLookUpsWaitForTheStorageNodesTogether` failed before.
- **A throttle halved its rate four times a second for as long as its tablet was at the wall,** and writers then got almost nothing for 25 s. `bench.TestOverloadOnRandomKeys`
  met it under the race detector, and was for a while run with a third of its rows and no pushback in its fill. It has both again. A rate now stands once the room is
  under an eighth of a flush (with a quarter, simulated writers spent 8 s at the wall), and has a floor once no merge is due (255). `pushback.TestAStayAtTheWallIsNotPaidForLongAfterIt`.
- **On busy machines, every read in a chain could wait 15 ms for a silent storage node,** and a status a whole second ([277](277-late-is-not-silent.md)).
- **A new table was given whole to the server with the fewest tablets,** which stalled when the load came ([278](278-a-new-table-is-dealt-evenly.md)). Found by the check from outside.
- **A late delete of spare copies could take the only ones.** When a volume has moved, the keeper deletes what its old nodes still have. If that order was held up
  until the volume had moved back, it hit members. With all three moved there and back, acknowledged rows were lost. Found by reading every place that deletes. The order
  now names the volume's members, and the node first asks etcd whether they are the same. `sim.TestALateDeleteOfSpareCopiesSparesAVolumeThatHasComeBack` failed before.
- **A deposed master could drop rows a second time.** Its caller had given up, dropped them through the next master, and written new ones. It woke, read the tablets' new
  epochs, and was obeyed. Found by the same reading. It now asks etcd whether it leads after it has read the epochs. `sim.TestADeposedMasterDoesNotDropRowsAgain` failed before.
- **A second attempt to rejoin threw away the data that the first had put aside,** and after a crash just then the master had to be started with `--join`, as 258 feared.
  What is aside now makes way only for other data. `etcd.TestARejoinThatIsCutShortTwiceKeepsTheDataAside` failed before. The move is also synced, which no test shows.
- **`tern certs` wrote a new key over the authority's if `ca.crt` had been moved away.** It now refuses. `certs.TestAnAuthoritysKeyOutlivesItsCertificate` failed before.
- **With 32 storage nodes silent at once, a status called the sound ones down too:** they were asked in turn, under one deadline. All are now asked at once.
  Found by reading. `sim.TestManySilentStorageNodesMakeNoOtherSeemDown` failed before.
- **`copy-in` could make a table that lacked rows, and call it done,** if its draft was dropped and made again while it stood still. It now checks the draft's ID before it
  makes the table. Found by the same reading. `archive.TestACopyWhoseDraftIsMadeAgainLeavesNoPartialTable` failed before.
- **A batch waited 1.02 s while the servers were doubled.** Clients polled the catalog for tablets on the move, which held the moves up ([245](245-a-forwarding-address.md)), and
  thousands of buffers grew at the same moment ([246](246-buffers-that-grew-in-step.md)). Found by the check of the release.
- **Calls that carry catalog rows were bounded by their count alone.** With 100 families that have long rules and types a row has 90 KB, and the order to open 4,000 such
  tablets was over the largest frame: it was refused for ever, and an heir's order was built the same way. Swaps and opens are now bounded in bytes, and a log whose
  tablets' rows are too large is replayed in several plans. Found by reading. A cluster test of that size hung before, and made and recovered the table after; it takes 40 s, so only
  `catalog.TestACallTakesTheRowsThatFitAndNeverNone` is kept.
- **The catalog could not be cut at a tablet whose key has over 4,088 bytes,** since its own keys are 8 longer. **And a split into more rows than etcd takes at once** had an unknown
  outcome, so it would be sent for ever with the catalog's tablet locked. Now it is refused, and the tablet is cut in two instead. Found by reading.
  `clustertest.TestTheCatalogSplitsThoughItsKeysAreTheLongest`, `kv.TestEveryStoreKeepsTheContract`.
- **A row that had grown past 4 GiB made the client's `Scan` panic,** as a block's offsets have 32 bits; a `Batch` that large has the same block. Both are now errors, and `ScanCells` reads
  such a row. Found by reading, and seen with 44 cells of 100 MiB. `tern.TestWhatIsTooLargeToHoldIsRefused`.
- **A tablet that had stopped for a move, a merge or a drop waited for etcd, or for a leader that had failed meanwhile,** up to 7 s ([240](240-no-tablet-stands-still-for-a-master.md)).
  That explains the frozen master of 230. `sim.TestNoStoppedTabletWaitsForAMasterOrEtcd`.
- **After a power cut, the callers that had waited drowned servers in handshakes, and their own client in retries** ([241](241-the-crowd-after-a-power-cut.md)).
  `rpc.TestACrowdDoesNotDrownANodeInHandshakes`, `client.TestWritesThatPileUpTakeTurnsToTry`.
- **A node whose calls to etcd were all slow never learned of new masters** ([337](337-more-tests-that-failed-by-chance.md)). Found by replacing masters on a starved machine.
- **etcd's leader woke from a freeze and ended every lease,** so that all servers were fenced ([242](242-a-leader-that-wakes.md)). Found by freezing it for longer than a lease.
  `etcd.TestAMemberInDoubtThatItLeadsRevokesNoLease`.
- **A planted bug went uncaught:** the release of a tablet that had served since its last flush. The next flush saves those writes unless the server dies first, and the test
  named for it killed none (0 catches in 11 runs). `sim.TestWhatATabletTakesBetweenTwoStopsSurvivesItsServer` does.
- **Not fixed: at 1,000 nodes with a sixth of a core each,** a cold start took 74 s, one death 6.1 s, and a check kept servers from renewing their leases ([124](124-a-thousand-nodes.md)).
- **A late drop took the next table of that name, and an acknowledged row with it.** A client gave up on a drop during a partition, dropped
  the table again, and made a new one. Three seconds later the first call arrived. Found by the check from outside, on separate machines. The client
  now finds out the table's ID first, and the call names it. So do those that alter a table, drop rows, and delete or expire a backup.
  `sim.TestALateCallSparesTheNextTableOrBackupOfThatName`.
- **A check held every row of a table at once,** and starved the etcd on its master; and on a slow cluster it reported a scan of the catalog as stuck ([282](282-a-check-in-parts.md)).
  Both were seen with 1.2 million tablets, and no test pins either.
- **A cold start dealt out tablets twice,** and its claims waited for the catalog to decode a block for each row ([281](281-the-catalog-in-a-cold-start.md)). Mended, but not yet run at full size.
  `assign.TestASlowSearchDealsNoRowThatWasOpenedMeanwhile`.
- **A master that had just been removed panicked** if a client of etcd asked how it was, in the second before it stops. Found by repeating
  `e2e.TestMastersAreAddedReplacedAndRemoved` on a crowded machine. `etcd.TestAMemberThatHasBeenRemovedRefusesToSayHowItIs`.
- **A returning master took two busy peers for absent** after 300 ms, and with an empty folder tried to found the cluster again; with an old one it would have used it.
  Found by repeating `e2e.TestCertificatesAreReplacedWithoutARestart` on a crowded machine. A peer that accepts the connection now has 3 s. `etcd.TestASlowPeerIsNotTakenForAbsent`.
- **A late drop of a family took the next family of that name,** a late rule expired cells that a later one kept, and a late expiry undid a backup's reprieve. Found by
  reading. Such a call now names the version that its caller saw ([304](304-changes-that-come-late.md)). `sim.TestALateChangeDoesNotUndoTheNext` failed 15 times of 15 before.
- **When etcd's leader froze together with another master, it ended every lease on waking.** Found by the check from outside. It now hands over first, which
  mostly works ([305](305-most-masters-wake-together.md)). `etcd.TestALeaderThatHasStoodStillHandsOver`.
- **After a power cut, one node that could not read its copy of a log kept the dead server's tablets closed for as long as it ran.** Had it stayed off, they would have
  served within a minute. Found by reading ([302](302-a-bad-disk-behind-a-live-node.md)), as were the next two. `sim.TestALogThatOneDiskCannotReadIsRecovered` and
  `sim.TestALogIsRecoveredThoughADiskHangsAfterAPowerCut` failed before.
- **A disk that hung while its node was idle was never called failing,** so it was never replaced, and `tern check` waited for it. `sim.TestADiskThatHangsWhileIdleIsFoundOut` failed before.
- **A file that was arriving at a disk when it hung never got its third copy,** and a repair to that disk held up the whole volume's for half an hour.
  `sim.TestWhatHangsOnADiskKeepsNoFileFromThreeOthers` failed in both of its cases before.
- **A tablet of the catalog that was let go without the leader's knowing had no owner for up to 10 s,** until the next search. Found by a random schedule (`TestTheVaultThroughSchedules`,
  471193060665), in which a drop waited for it, and a second drop for the first. The leader now looks at its copy of those rows five times a second.
  `sim.TestATabletOfTheCatalogThatIsLetGoUnannouncedSoonHasAnOwner` failed before. A table's tablet that is let go in that way still waits for the search.
- **A drop of rows that was delayed on its way to the master took rows written after its repeat** ([325](325-a-ticket-for-each-drop.md)).
  `sim.TestALateDropSparesRowsWrittenAfterItsRepeat` failed before.
- **Two storage nodes that started once without their disks stopped all service for good** ([330](330-a-disk-that-comes-back.md)), and after a second reboot no table could be
  dropped ([333](333-a-log-in-doubt-that-nobody-needs.md)). Found by an accident played on real processes, and by a variant of it.
- **After a power cut, a disk that hung in reads or failed to open files, or a node that froze in the seal, held recovery up past the limit** ([331](331-a-seal-does-not-wait-for-a-hung-disk.md)).
- **Writes larger than the room left took the disks' last byte,** and neither a drop nor a recovery could run ([332](332-writes-larger-than-the-room-left.md)).
  Its tests found that an uncommitted file, or a deleted one that a power cut brought back, could do the same.
- **One wrong clock lost acknowledged versions, and expired cells and backups for good** ([320](320-a-cluster-time.md), [321](321-timestamps-that-are-ahead.md)).
  Found on separate machines, since the simulation had one clock. Given a clock for each node, `sim.TestAServersWrongClockLosesNoVersion` failed in all five cases before,
  and so did 18 of 200 schedules.
- **Masters that started with empty or old folders deleted every table and backup,** and a good master gave up its data for that of two bad ones
  ([310](310-timelines.md), [311](311-old-masters-that-elect-each-other.md)). Eight tests in `test/accidents` failed before.
- **A master that was told to stop could panic** in a call that read etcd's database as it was closed. Found by `e2e.TestChaos` on a crowded machine. Calls now end first.
- **The accidents' setup failed if etcd stalled for 3 s.** That was the setup's fault: `table create` and `backup create` then end with an unknown outcome, as they may.
  With the master's syncs held up for 7 s, six of six such commands did. The setup now undoes such a command and repeats it until it is acknowledged. Any other failure of the first attempt still ends the test,
  and so does an unknown outcome that comes in under 3 s. The repeats go on for up to 60 s, whatever their errors. A second reader found no check of data loosened. Twelve setups with stalls of 3.5 s or 7 s then passed, four of them by a repeat.
