package main

// mutant is a bug, and the tests of package sim that must each catch it.
type mutant struct {
	name     string
	file     string // From the module's root.
	old, new string // The file has old exactly once.
	caughtBy []string
}

const (
	schedules = "TestSchedules"
	fencing   = "TestAReplacedServerAcknowledgesNothingAndAnswersNothing"
	offered   = "TestAnOwnerThatHasOfferedATabletAnswersNothingUntilItKnows"
	oracle    = "TestExpiryUnderRandomClocks"
	twoSyncs  = "TestTheAnswerToAWriteComesAfterTwoSyncs"

	lostAnswer  = "TestAWriteWhoseAnswerIsLostIsAppliedOnce"
	exactCounts = "TestCountsAreExactThoughAnswersAreLostAndConnectionsReset"

	journalLoss  = "TestWhatAJournalHasLostIsWaitedFor"
	lostRelay    = "TestALostRelayCostsLessThanASecondAndAppliesNothingTwice"
	relayedLate  = "TestAKilledWritersRelayedWriteUndoesNobodysNext"
	relayedOrder = "TestARelayedBatchKeepsEachRowsOrderAndEachEntrysOutcome"
	relayedDoubt = "TestARelayedWriteThatItsOwnerCannotRecallIsUnknown"
)

var mutants = []mutant{
	{
		"repeat a window's drops after its writes", "internal/client/replica/windows.go",
		"len(w.dropped) > 0 && !at.Dropped", "len(w.dropped) > 0",
		[]string{"TestAWindowThatIsAppliedAgainDestroysNothingAndTakesNoRowBack"},
	},
	{
		"apply the changes of a later version at once", "internal/client/replica/net.go",
		"case c.Version > v.known:", "case false:",
		[]string{"TestAReplicaChangesItsFamiliesBetweenTheSameWritesAsItsSource"},
	},
	{
		"take a source's offsets before their rows", "internal/client/replica/windows.go",
		"return p.at.After >= g.Now || ", "return g.table.Version == p.at.Known || p.at.After >= g.Now || ",
		[]string{"TestABridgeThatIsStartedAfterAPromotionSkipsNoMessage"},
	},
	{
		"let any follower write", "internal/model/schema/replica.go",
		"case by == a.Follower && !a.ReadOnly:", "case by != 0 || by == a.Follower && !a.ReadOnly:",
		[]string{"TestAReplacedFollowersWriteIsRefused"},
	},
	{
		"list the logs before the round is stored", "internal/master/streams/rounds.go",
		"stored, err := r.store(ctx)\n\tif err != nil {\n\t\treturn err\n\t}\n\tlogs, err := r.listLogs(ctx)",
		"logs, err := r.listLogs(ctx)\n\tif err != nil {\n\t\treturn err\n\t}\n\tstored, err := r.store(ctx)",
		[]string{"TestAServerThatJoinsWhileARoundIsStoredIsInThatRound"},
	},
	{
		"alter the tablets before a round has had their stream", "internal/master/streams/streams.go",
		"discard its records.\n\tif _, err := m.rounds.complete(ctx)", "\n\tif err := ctx.Err()",
		[]string{"TestARoundFromBeforeAStreamDiscardsNoneOfItsChanges"},
	},
	{
		"go on from the last round in a new timeline", "internal/meta/registry/streams.go",
		"round.Through = round.Ceiling", "_ = round",
		[]string{"TestNoStampFallsBelowAWatermarkThatTheMastersHaveLost"},
	},
	{
		"leave sealed logs out of the rounds", "internal/master/streams/rounds.go",
		"} else if !in.Drained {", "} else if false {",
		[]string{"TestAChangeIsReadWithinASecondAndAHalfAndFiveAfterAKill", "TestStreamSchedules"},
	},
	{
		"keep a stream through an accepted loss", "internal/meta/registry/streams.go",
		`err == nil && s.Broken == ""`, "false",
		[]string{"TestAnAcceptedLossEndsEveryStreamWithAnError"},
	},
	{
		"keep a stream through a recovery from old records", "internal/meta/registry/streams.go",
		"r.mayHaveGoneBack(uint64(s.ID))", "r.mayHaveGoneBack(0)",
		[]string{"TestAnAcceptedLossEndsEveryStreamWithAnError"},
	},
	{
		"let a late reader skip to the oldest change", "internal/client/changes/changes.go",
		"case at.After < oldest-1:", "case at.After < oldest-1:\n\t\tat.After = oldest - 1\n\tcase false:",
		[]string{"TestAReaderThatIsTooLateGetsAnErrorAndNoGap"},
	},
	{
		"read a window across two generations", "internal/client/changes/changes.go",
		"through = min(through, later.From-1)", "_ = later",
		[]string{"TestStreamSchedules"},
	},
	{
		"skip the fsync", "internal/storage/store/appender.go",
		"a.file.Sync()", "nil",
		[]string{twoSyncs, schedules},
	},
	{
		"publish the rest of a trimmed batch", "internal/tabletserver/publish/sealed.go",
		"case record.Batch != whole:", "case whole < 0:",
		[]string{"TestTheRestOfATrimmedBatchDoesNotReplaceItsPieces"},
	},
	{
		"keep a batch open when a tablet comes back", "internal/tabletserver/publish/batches.go",
		"b.open = false", "b.open = b.open && len(b.held) > 0 && stamp-b.held[len(b.held)-1].name < 100",
		[]string{"TestARowsChangesStayInOrderWhereverItsTabletGoes"},
	},
	{
		"replay a log without its stamps", "internal/tabletserver/tabletgroup/recovery/recovery.go",
		"r.Next.RaiseStamp(editSet.Stamp)", "",
		[]string{"TestARowsChangesStayInOrderWhereverItsTabletGoes"},
	},
	{
		"trim a log that is not published", "internal/tabletserver/publish/batches.go",
		"return min(flushed, b.held[0].first-1)", "return flushed",
		[]string{"TestALogIsKeptUntilItIsPublishedThoughNoTabletNeedsIt"},
	},
	{
		"forget a log that is not published", "internal/master/filegc/collector.go",
		"} else if awaits {", "} else if awaits && false {",
		[]string{"TestALogIsKeptUntilItIsPublishedThoughNoTabletNeedsIt"},
	},
	{
		"cut short a log that a stream needs", "internal/master/servermgr/unused.go",
		"(err != nil || awaits)", "err != nil && awaits",
		[]string{"TestALogThatAStreamNeedsStaysInDoubt"},
	},
	{
		"replay what is held for a stream", "internal/master/assign/assign.go",
		"|| s.Flushed ", "",
		[]string{"TestARecoveryDoesNotReadWhatIsHeldOnlyForAStream"},
	},
	{
		"serve a tablet whose drop is in no log", "internal/tabletserver/tabletgroup/adapter.go",
		"g.tg.logDrops(g.tg.statesOf(batch)) != nil", "false",
		[]string{"TestADropThatWasCommittedIsLoggedByTheNextOwner"},
	},
	{
		"let go of the stamp of a drop", "internal/tabletserver/tabletgroup/streameddrop.go",
		"return min(flushed, tg.uncleared[0]-1)", "return flushed",
		[]string{"TestADropThatIsLoggedTwiceUndoesNoWrite"},
	},
	{
		"ship a tablet whose gate is shut", "internal/tabletserver/tabletgroup/offsite.go",
		"tab.gate.Load() != nil", "!tab.Replaying",
		[]string{"TestATabletThatIsOnOfferIsShippedByItsReceiver"},
	},
	{
		"let a published row stand across a drop", "internal/tabletserver/shipper/part.go",
		"p.row.Epoch == row.Epoch", "true",
		[]string{"TestAPointDoesNotWaitForCompactionsAndMissesNoDrop"},
	},
	{
		"publish a row before its files", "internal/tabletserver/shipper/part.go",
		"len(missing) == 0 {", "true {",
		[]string{"TestAPointDoesNotWaitForCompactionsAndMissesNoDrop"},
	},
	{
		"keep the old cluster's tickets", "internal/master/offsitemgr/import.go",
		"row.Ticket = 0", "row.Ticket += 0",
		[]string{"TestARestoredClusterHasAllThatTheOldOneHad"},
	},
	{
		"collect in spite of pins", "internal/master/offsitemgr/collect.go",
		"append(names(earlier), pins...)", "append(names(earlier), pins[:0]...)",
		[]string{"TestAnOldSiteThatWakesKeepsWhatANewOneHasPinned"},
	},
	{
		"release a folder that is still needed", "internal/master/offsitemgr/pins.go",
		"left, needs[source.Parent] = err, err", "needs[source.Parent] = err",
		[]string{"TestThreeSitesInARowNeedNoFolderThatTheyHaveReleased"},
	},
	{
		"apply a write that was refused for a full table", "internal/tabletserver/tabletgroup/request.go",
		"told.Share(e.err), false", "told.Share(e.err), whole && errs.Is(e.err, errs.Precondition)",
		[]string{"TestASizeLimitThatComesAndGoesAppliesNoRefusedWriteAndLosesNoOther"},
	},
	{
		"collect a backup's files from the off-site copy", "internal/master/offsitemgr/collect.go",
		"named[offsite.FileObject(f)] = true", "_ = f",
		[]string{"TestFilesThatOnlyABackupNamesStayInTheCopy"},
	},
	{
		"trust a pin that came too late", "internal/cluster/offsite/pins.go",
		"return f.Require(ctx, original)", "return nil",
		[]string{"TestARestoreThatPinsTooLateFails"},
	},
	{
		"replay a point's log at the present horizon", "internal/tabletserver/tabletgroup/offsite.go",
		"row.Contents.Reached.Micros != 0", "false",
		[]string{"TestATableIsRestoredAsItWasBeforeAMistake"},
	},
	{
		"skip the journal's sync", "internal/storage/journal/journal.go",
		"w.records.Sync()", "nil",
		[]string{"TestAPowerCutAtEachStepOfAJournalLosesNoWrite"},
	},
	{
		"skip the sync of the journal's mark", "internal/storage/journal/journal.go",
		"w.mark.Sync()", "nil",
		[]string{journalLoss},
	},
	{
		"believe a node whose journal cannot be read", "internal/storage/store/replay.go",
		"u.earlier && u.segments[name]", "false",
		[]string{journalLoss},
	},
	{
		"remove a journal whose segments are not synced", "internal/storage/store/checkpoint.go",
		"!a.save(end)", "end < 0",
		[]string{"TestAnIdleNodeHasNoJournal"},
	},
	{
		"replay a journal without a sync", "internal/storage/store/replay.go",
		"out.sync()", "nil",
		[]string{"TestAPowerCutAtEachStepOfAJournalsReplayLosesNoWrite"},
	},
	{
		"acknowledge a journal's record before the bytes that it follows", "internal/storage/store/commit.go",
		"own.from <= max(own.segment.synced, g.lengths[own.name])", "true",
		[]string{"TestLargeRecordsAmongJournaledOnesOutlastAPowerCut"},
	},
	{
		"acknowledge after one copy", "internal/storage/wal/writer.go",
		"w.witnessed(open)",
		"slices.MaxFunc(open.replicas, func(a, b *replica) int { return int(a.synced - b.synced) }).synced",
		[]string{twoSyncs},
	},
	{
		"let unconfirmed folders acknowledge a file", "internal/storage/files/view.go",
		"w.confirmed || !unconfirmed", "true",
		[]string{"TestWritesGoOnBesideTwoUnconfirmedFolders"},
	},
	{
		"let unconfirmed folders acknowledge a record", "internal/storage/wal/replica.go",
		"!r.unconfirmed", "true",
		[]string{"TestTwoWrongFoldersAcknowledgeNothingAlone"},
	},
	{
		"skip the fence", "internal/storage/store/segment.go",
		"s.fences.raise(r.Name.File.Writer)", "",
		[]string{fencing},
	},
	{
		"skip the read confirmation", "internal/tabletserver/tabletgroup/read.go",
		"s.group.confirmed(ctx, s.confirmation)", "error(nil)",
		[]string{fencing},
	},
	{
		"skip the confirmation of gets that share a call", "internal/tabletserver/tabletgroup/bykey.go",
		"r.group.confirmed(ctx, r.confirmation)", "nil",
		[]string{fencing},
	},
	{
		"release a tablet that has served since its last flush", "internal/tabletserver/tabletgroup/pause.go",
		"if !inTime {", "if !inTime && false {",
		[]string{"TestWhatATabletTakesBetweenTwoStopsSurvivesItsServer", "TestASlowSpellDelaysAChangeAndNotItsTablet"},
	},
	{
		"take writes during a last flush", "internal/tabletserver/tabletgroup/layout.go",
		"g != nil && !g.readOnly", "g != nil",
		[]string{"TestASlowSpellDelaysAChangeAndNotItsTablet"},
	},
	{
		"serve again when the receiver does not answer, without asking the catalog", "internal/tabletserver/tabletgroup/handover.go",
		"if refusal == nil {", "if refusal != nil {\nreturn errTooSlow\n} else {",
		[]string{"TestAClaimThatComesAfterTheOwnerHasGivenUpChangesNothing", offered},
	},
	{
		"answer reads of a tablet that has been offered", "internal/tabletserver/tabletgroup/handover.go",
		"tg.shutGates(batch, slices.ContainsFunc(batch, to.endsRuleVersion)) // Invariant 1.", "_ = slices.ContainsFunc(batch, to.endsRuleVersion)",
		[]string{offered},
	},
	{
		"keep the epoch of a tablet that was offered in vain", "internal/tabletserver/tabletgroup/handover.go",
		"revisions[i].Next.Epoch++", "_ = i",
		[]string{"TestAnOfferThatIsPassedOverLeavesTheTabletWhereClientsFindIt"},
	},
	{
		"forget a dead receiver whose claim may land", "internal/master/filegc/collector.go",
		"|| offered[id] ||", "||",
		[]string{"TestADeadReceiversLateClaimStrandsNothing"},
	},
	{
		"trust masters whose records have gone back", "internal/meta/timeline/timeline.go",
		"return seen.Revision <= ended.Last && seen.Tick <= ended.Tick && ended.hasStamp(seen)", "return ended.Last > 0",
		[]string{"TestMastersOnOldDisksChangeNothing"},
	},
	{
		"drop the version condition", "internal/meta/catalog/row.go",
		"if head.Version != edit.Expect {", "if head.Version != edit.Expect && false {",
		[]string{"TestAReplacedServersLateCommitsChangeNothing"},
	},
	{
		"ignore the ticket of a drop of rows", "internal/tabletserver/tabletgroup/drophistory.go",
		"if d.ticket < h.forgotten {", "if false {",
		[]string{"TestALateDropSparesRowsWrittenAfterItsRepeat"},
	},
	{
		"drop the rows of a later drop again", "internal/tabletserver/tabletgroup/drophistory.go",
		"(later || itself)", "itself",
		[]string{"TestALateDropSparesRowsWrittenAfterItsRepeat"},
	},
	{
		"lose a ticket in a merge", "internal/tabletserver/tabletgroup/split.go",
		"row.Ticket = max(row.Ticket, other.Ticket)", "",
		[]string{"TestALateDropSparesRowsWrittenAfterItsRepeat"},
	},
	{
		"ignore that a drop was called off", "internal/tabletserver/tabletgroup/drophistory.go",
		"(past.cancels ||", "(!past.cancels &&",
		[]string{"TestACancelledDropTakesNobodysNextWrite"},
	},
	{
		"drop rows that were written after the sender had died", "internal/rpc/late/limit.go",
		"return g.latest(t).wanted >= elapsed", "return true",
		[]string{"TestBugAKilledSendersDropTakesAnotherClientsNextWrite"},
	},
	{
		"write a row that was written after the sender had died", "internal/rpc/late/history.go",
		"if t.wanted != 0 && ", "if false && ",
		[]string{"TestBugAKilledSendersWriteUndoesAnotherClientsNext"},
	},
	{
		"apply an attempt that has been cancelled", "internal/rpc/late/guard.go",
		"case cancelled:", "case cancelled && false:",
		[]string{"TestACancelledWriteNeverUndoesItsClientsNext"},
	},
	{
		"apply an attempt that is older than its tablet's arrival", "internal/rpc/late/guard.go",
		"case t.AssignmentEpoch < arrived:", "case false:",
		[]string{"TestACancelledWriteNeverUndoesItsClientsNext"},
	},
	{
		"apply an attempt that has run out", "internal/rpc/late/guard.go",
		"case until <= time.Since(g.began):", "case until < 0 && false:",
		[]string{"TestAChangeThatHasEndedAsUnknownUndoesNobodysNext"},
	},
	{
		"take a question that was not sent for a refusal", "internal/rpc/late/once/copies.go",
		"c.forgotten = c.forgotten ||", "c.lost = c.lost && a != Declined && a != Forgotten\nc.forgotten = c.forgotten ||",
		[]string{lostAnswer},
	},
	{
		"refuse a name that has been applied", "internal/rpc/late/once/memory.go",
		"if _, settled := m.find(name); settled {", "if _, settled := m.find(name); settled && false {",
		[]string{lostAnswer, exactCounts},
	},
	{
		"refuse a name that is at work", "internal/rpc/late/once/memory.go",
		"if _, running := m.running[name]; running {", "if _, running := m.running[name]; running && false {",
		[]string{lostAnswer},
	},
	{
		"apply a name that has been refused", "internal/rpc/late/once/memory.go",
		"m.keep(c.token, name, o)", "if o.err == nil {\nm.keep(c.token, name, o)\n}",
		[]string{"TestARequestThatComesAfterItsNameWasRefusedIsNotApplied"},
	},
	{
		"refuse the names of an earlier process", "internal/rpc/late/once/memory.go",
		"if bootID != m.bootID {", "if false {",
		[]string{lostAnswer},
	},
	{
		"refuse a name that has been forgotten", "internal/rpc/late/once/memory.go",
		"if pageOf(name.Until) < m.kept {", "if false {",
		[]string{"TestAWriteThatItsOwnerHasForgottenIsUnknown"},
	},
	{
		"apply what a fenced gateway has sent", "internal/rpc/late/guard.go",
		"case t.Gateway != 0 && !g.runs(t.Gateway):", "case false:",
		[]string{"TestTheReceiverRefusesWhatAFencedGatewayHasSent"},
	},
	{
		"survey only the volumes that are listed whole", "internal/master/filegc/collector.go",
		"return listed || span.ListsAll", "return listed && false || span.ListsAll",
		[]string{"TestASiftedRoundListsLittleAndStillFindsGarbageAndLosses"},
	},
	{
		"keep an old sieve for good", "internal/master/filegc/collector.go",
		"if next != nil {", "if false {",
		[]string{"TestASiftedRoundListsLittleAndStillFindsGarbageAndLosses"},
	},
	{
		"collect while a backup is taken", "internal/master/filegc/collector.go",
		"return r.Backup != nil &&", "return false &&",
		[]string{"TestABackupBehindTheCollectorsBackKeepsItsFiles"},
	},
	{
		"leave compacted bytes in a shared file", "internal/master/filegc/purge.go",
		"!own && needed.coverage.Deserted(", "false && needed.coverage.Deserted(",
		[]string{"TestBugACompactionLeavesDeletedBytesInASharedFile"},
	},
	{
		"erase only the files of the rows' own tablets", "internal/master/filegc/purge.go",
		"case own && !p.own.Whole(f, size-storefmt.TrailerBytes),", "case own && !p.own.Whole(f, 0),",
		[]string{"TestErasureFindsRowsInAFileThatOnlyOtherTabletsUse"},
	},
	{
		"erase only the files that pass the sieve", "internal/master/filegc/purge.go",
		"if p.searches == 0 {", "if false {",
		[]string{"TestErasureFindsWhatTheSieveKeepsBackAndListsLittle"},
	},
	{
		"call rows erased before their files are deleted", "internal/master/filegc/purge.go",
		"case len(p.files) > 0:", "case false:",
		[]string{"TestErasureSchedules"},
	},
	{
		"call rows erased that are in a log", "internal/master/erasure/logs.go",
		"return name.Log().Group == ids.DataGroup &&", "return false &&",
		[]string{"TestDroppedRowsLeaveInAWeekWithNobodyAsking"},
	},
	{
		"overlook a storage node that is down", "internal/storage/replication/delete.go",
		"err != nil && !n.Forgotten() {", "err != nil && false {",
		[]string{"TestRowsAreNotCalledErasedWhileAStorageNodeThatIsDownMayHaveThem"},
	},
	{
		"erase only the drops that are on record", "internal/master/droplog/tidy.go",
		"return !table.BeganEmpty ||", "return false ||",
		[]string{"TestDropsThatHaveNoRecordAreErasedToo"},
	},
	{
		"acknowledge a drop whose record is not complete", "internal/master/droplog/droplog.go",
		"if err := l.save(ctx, e); err != nil { // Tidy", "if err := l.save(ctx, e); false { // Tidy",
		[]string{"TestBugADropIsAcknowledgedOnlyOnceItsRecordIsComplete"},
	},
	{
		"copy from what has been deleted", "internal/master/tables/backups.go",
		"(now.ID != source.ID || now.Stage != source.Stage)", "now.ID != source.ID",
		[]string{"TestARestoreFailsIfItsBackupIsDeletedMeanwhile"},
	},
	{
		"back up without flushing", "internal/master/tables/backups.go",
		"control.Order{Verb: control.Flush}", "control.Order{Verb: control.Probe}",
		[]string{"TestTheVaultThroughSchedules"},
	},
	{
		"read a backup's offsets after its rows", "internal/master/tables/backups.go",
		"	if earlier, found := offsets[source.ID]",
		"	offsets, _ = t.ReadOffsets(ctx, func(ids.Table) bool { return true })\n	if earlier, found := offsets[source.ID]",
		[]string{"TestEveryCopyHasKafkaOffsetsNoLaterThanItsRows"},
	},
	{
		"read a point's offsets after its rows", "internal/master/offsitemgr/round.go",
		"	for i, table := range point.Tables {",
		"	offsets, _ = m.Tables.ReadOffsets(ctx, func(ids.Table) bool { return true })\n	for i, table := range point.Tables {",
		[]string{"TestEveryCopyHasKafkaOffsetsNoLaterThanItsRows"},
	},
	{
		"add to a sum without locking its row", "internal/tabletserver/tabletgroup/txn.go",
		"Row: string(row)}", "Row: string(row) + string(rune(tg.Log.Last()%2))}",
		[]string{"TestTheVaultThroughSchedules"},
	},
	{
		"stamp cells by the server's own clock", "internal/base/clock/follower.go",
		"now.Micros = wallOr(run+offset, now.Micros)", "",
		[]string{"TestAServersWrongClockLosesNoVersion"},
	},
	{
		"repeat a timestamp that is ahead", "internal/base/clock/sequence.go",
		"next += step", "",
		[]string{"TestAServersWrongClockLosesNoVersion"},
	},
	{
		"share a timestamp that is ahead with the whole batch", "internal/tabletserver/tabletgroup/request.go",
		"c.NeedsStamp() && p.isAhead(w.time.micros)", "false",
		[]string{"TestATabletThatIsAheadKeepsEveryVersionAndTakesNoOtherWithIt"},
	},
	{
		"expire cells by the machines' clocks", "internal/base/clock/record.go",
		"cutoff = from + least", "cutoff = from + max(least, r.Offset())",
		[]string{"TestALeapOfEveryClockDeletesNothing", "TestFastClocksDeleteNothing", oracle},
	},
	{
		"take a move as known to every server at once", "internal/master/clustertime/hearing.go",
		"r.Server.Published >= lastMove && ", "",
		[]string{"TestWritesOfServersThatMissAMoveGetTheirWholeAge"},
	},
	{
		"keep no time of a log record's arrival", "internal/storage/store/arrivals.go",
		"a.last[writer] = time.Now()", "",
		[]string{"TestAShortPauseOfAServerShortensNoCellsLife"},
	},
	{
		"expire cells by a record that no storage node has", "internal/storage/files/timecopy.go",
		"min(next.Heard, max(old.Heard, t.heard))", "next.Heard",
		[]string{"TestNoCellExpiresByAHearingThatNoStorageNodeHas"},
	},
	{
		"hide a pause from the roll call", "internal/base/clock/follower.go",
		"its.Aged = its.Run - missed", "its.Aged = its.Run - 0*missed",
		[]string{"TestARollCallShortensNoLifeOfAPausedServersCell"},
	},
	{
		"let a roll call speak for later run counts", "internal/base/clock/rollcall.go",
		"r.lessMargin(c.Run)", "r.lessMargin(r.Run)",
		[]string{"TestARollCallShortensNoLifeOfAPausedServersCell"},
	},
	{
		"forget a server's silence", "internal/base/clock/record.go",
		"s.Kind == Pause && s.until() >= start", "false",
		[]string{"TestAShortPauseOfAServerShortensNoCellsLife"},
	},
	{
		"let a tablet's horizon go back with the time", "internal/lsm/tablet/horizon.go",
		"max(r.Highest(age, c.Steps)+age.Microseconds(), c.Reached.For(age))", "r.Cutoff(age) + age.Microseconds()",
		[]string{"TestNoCellReturnsWhenTheTimeGoesBack", oracle},
	},
	{
		"take writes below a tablet's horizon", "internal/tabletserver/tabletgroup/stamp.go",
		"case t.group.isBelowFloor(tab, g, t.record, timestamp):", "case timestamp < 0 && t.group.isBelowFloor(tab, g, t.record, timestamp):",
		[]string{"TestNoCellReturnsWhenTheTimeGoesBack", oracle},
	},
	{
		"give every age limit the longest lag", "internal/base/clock/record.go",
		"if len(ages) == 1 {", "if len(ages) >= 1 {",
		[]string{"TestAShortAgeLimitDoesNotWaitForALongOne", oracle},
	},
	{
		"pass a tablet's lead on to new rows", "internal/tabletserver/tabletgroup/stamp.go",
		"return tab.Clock.Last() > micros+sharedLead", "return false",
		[]string{"TestNewRowsGetRightTimestampsOnceTheClocksAreRight"},
	},
	{
		"stamp a column without reading it", "internal/tabletserver/tabletgroup/stamp.go",
		"stamp = c.Timestamp - c.Timestamp%1000 + 1000", "",
		[]string{"TestACellThatWasStampedUnderFastClocksOutranksAClientsLaterOne"},
	},
	{
		"take the first machines to boot for the cluster", "internal/master/clustertime/clustertime.go",
		"if !store.Lost() {", "if store.Running() {",
		[]string{"TestTheFirstMachinesToBootCannotMoveTheWatermark"},
	},
	{
		"close a log in doubt that a tablet needs", "internal/master/servermgr/unused.go",
		"err != nil || owns", "err != nil && owns",
		[]string{"TestALogThatATabletNeedsStaysInDoubt"},
	},
	{
		"let a relayed write land over a later one", "internal/tabletserver/tabletgroup/commit/terms.go",
		"!p.history.AddShare(&p.queue, terms, came, rows)", "false",
		[]string{relayedLate},
	},
	{
		"let a relayed write land on a tablet that has been away", "internal/tabletserver/tabletgroup/commit/terms.go",
		"Check(&validity, arrived)", "Check(&validity, 0*arrived)",
		[]string{relayedLate},
	},
	{
		"let a relayed write outlast its deadline", "internal/rpc/late/relayed.go",
		"byDeadline(ctx, r.Wanted.Add(RelayWindow))", "r.Wanted.Add(RelayWindow)",
		[]string{"TestARelayedWriteCannotLandOnceItsCallHasReturned"},
	},
	{
		"return a relayed write that can still land", "internal/client/shares.go",
		"time.Until(c.parts[i].via.relaying.Ends)", "0",
		[]string{"TestARelayedWriteCannotLandOnceItsCallHasReturned"},
	},
	{
		"relay a write that must call another off", "internal/client/relays.go",
		" && !follows.IsZero()", " && false",
		[]string{"TestARelayedWriteCannotLandOnceItsCallHasReturned"},
	},
	{
		"send a row's writes by two ways", "internal/client/write.go",
		"p := w.byServer[server]\n\t\tif p == nil {", "p := w.byServer[server]\n\t\tif p == nil || p.direct != e.direct {",
		[]string{relayedOrder},
	},
	{
		"acknowledge a share with an entry that failed", "internal/tabletserver/tabletgroup/relayed.go",
		"if e.err != nil || len(w.locked)", "if len(w.locked)",
		[]string{relayedOrder},
	},
	{
		"give a new name to what a lost relay had", "internal/client/shares.go",
		"Heard(once.AnswerOf(f.Error))", "Heard(max(once.AnswerOf(f.Error), once.Declined))",
		[]string{lostRelay},
	},
	{
		"call a delivery declined that got no answer", "internal/tabletserver/relay/delivery.go",
		"return receiptOf(err, len(d.shares))", "return receiptOf(errUnreached, len(d.shares))",
		[]string{lostRelay},
	},
	{
		"believe one copy's refusal while another is unanswered", "internal/client/shares.go",
		"step := p.via.copies.Next();", "step := map[bool]once.Step{true: once.Rename, false: p.via.copies.Next()}[f.Error.Kind.Refused()];",
		[]string{relayedDoubt},
	},
	{
		"call a share refused that waits for a slow log", "internal/tabletserver/relay/receiver.go",
		`errs.Unknown, "the write waits`, `errs.Busy, "the write waits`,
		[]string{"TestBugSlowLogsStarveWritersThatWriteSeldom"},
	},
	{
		"apply every copy of a share", "internal/tabletserver/relay/receiver.go",
		"repeated = append(repeated, i)", "first[i] = true",
		[]string{"TestALateCopyOfAShareDoesNothing"},
	},
	{
		"relay a gateway's write as if its caller still waited", "internal/client/shares.go",
		"relaying.Wanted = p.via.wanted", "",
		[]string{"TestARelayedWriteOfAGatewayNeedsItsCallerAndItsLease"},
	},
	{
		"relay all of a gateway's callers as one sender", "internal/client/shares.go",
		"p.via.sender = of.caller.id", "",
		[]string{"TestARelayedWriteOfAGatewayNeedsItsCallerAndItsLease"},
	},
	{
		"believe a relay that has not heard from a storage node", "internal/storage/wal/carried.go",
		"r.recall()", "r.noteSynced(c.Parcel.Extent.End())",
		[]string{"TestCarriedWritesStayPromptWithoutSomeStorageNodes"},
	},
	{
		"acknowledge a carried record before its sync", "internal/storage/store/carried.go",
		"bytes := a.segment.acknowledged", "bytes := a.written.Load()",
		[]string{"TestAPowerCutAtEachMessageOfACarriedWriteLosesNothing", "TestCarriedWritesOutliveRandomFaultsAndAPowerCut"},
	},
	{
		"append a record twice that came both ways", "internal/storage/store/carried.go",
		"data[min(ahead, int64(len(data))):]", "data",
		[]string{"TestAFaultAtEachMessageOfACarriedWriteCostsLessThanASecond"},
	},
	{
		"wait for ever for a relay that has a record", "internal/tabletserver/relay/receiver.go",
		"2 * carryTimeout", "time.Hour",
		[]string{"TestAnOwnerSendsTheRecordThatAFrozenRelayHas"},
	},
	{
		"resume a scan one row late", "internal/client/read.go",
		"rest := keys.Range{Start: row}", "rest := keys.Range{Start: keys.After(row)}",
		[]string{"TestAScanWhoseAnswerBreaksOffAnywhereIsExact"},
	},
}
