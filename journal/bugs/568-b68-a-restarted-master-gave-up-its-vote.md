# B68: A master that restarted gave up its vote

## How it showed

A master restarted, and power was cut while it caught up. Another master stayed off. Two masters of three then ran on intact disks, and had no quorum.
If that folder was the only one left, `tern recover-master` said that the masters had no cluster, or panicked.

## Cause

Every master that returned to a quorum put its data aside and had its member removed, since it cannot tell an old copy of its disk from the newest
([041](../041-a-master-that-returns.md)). `recover-master` used the data that was aside only if no new log had been begun.

## Fix

A master keeps its data and its vote when that is safe even for an old copy (`kv/etcd/resume.go`). The others must just have committed a write, so that a majority of them
have every entry that it may have forgotten. It takes the leader's term and votes for that leader, so it cannot vote twice. And its log must have all that the leader
counts on it for. Its last request must be in the leader's log too, since two old members may have used a term again, and Raft compares only terms.
If it is then not ready within 3 s, it rejoins as before.

With fewer than five voters, a change of members does not matter. A leader that has joined meanwhile has only a snapshot to send, so the member may ask another about its last entry, and starts etcd again if its announcement has crossed that snapshot. Until it has caught up it counts a majority of the old members, but none would help it: it is cut off from those that were removed, and all the rest have that write.

At first it also still rejoined (but see [the last section](#far-behind-or-moved)), and had no vote for about a second, if its folder is damaged, if its log conflicts with the leader's in more than eight uncommitted entries, or ends before every other member's last snapshot, if it has moved, if the members have changed while it was off and are five or more,
or if the leader runs an earlier version. A second failure in that second still needs `recover-master`, which now takes the data that is aside unless the new data is a voter's.

`recover-master` removes the file `place`, so the folder is at home where it next starts. The original of such a copy has none of the members that join later, and they refuse its earlier run (B116).
A folder that has merely moved still rejoins. The runs alone might do for that, but members of earlier versions refuse none, so the check of the place stays.

## Test

`accidents.TestBugRestartedMasterHasGivenUpItsVote`, `TestBugRecoverMasterFailsOnAFolderThatWasCatchingUp` and `TestOnlyAnOldMasterGivesUpItsVote`.
A sound master no longer reaches the state that the second is about, so `etcd.TestRecoveryTakesTheDataThatIsAside` makes it by hand.
`accidents.TestBugMasterThatMissedAChangeOfMembersGivesUpItsVote` covers a change of members, and `etcd.TestBugARecoveredCopyGivesUpItsVote` a recovered copy. Before changes of members were covered, in 8 runs of two minutes of random kills and pauses,
3 of 192 returns to a quorum still gave up the vote.

## Cost

Two more paths at the peer port, `/tern/raft-status` and `/tern/raft-entry/`. The leader reads its log once for each return. Not measured.

## Second review

Forgotten votes and entries were argued through for three and five members, and no fault was found: every later majority has a member with the write that the others have just committed.
But a copy of a master that only hangs kept its identity, and a committed write was lost: see [B116](616-b116-a-copy-shared-a-hung-masters-vote.md).

A third reviewer broke the rule for a changed list. A copy of a lone master's folder, made while a second was joining, lists no other voter. It kept its vote, and if it heard no leader at once, it elected itself and denied a committed write:
`etcd.TestBugAMemberThatWasAloneKeepsItsVoteAndLeadsAlone`. Such a member now rejoins. Copies from before the second began to join were already refused, since no other log has their last entry.

A fourth tried a copy made just after the second member got its vote, whose database has that change while its log does not say that it is committed. That member did not lead alone: it waited, and then rejoined.
`TestAnEntryOfTheSameTermWithOtherDataIsAnotherHistory` is as strict as at b563722. Its two checks are kept, with the most lenient value of the new argument, and two are added.

The promise check met what is left with seed 82001: `etcd.Recover` kept the file `place`, so a recovered copy counted as moved until its first rejoin. See "Fix".
A fifth reviewer read that change and found no fault. `TestBugARecoveredCopyGivesUpItsVote` fails without it, and passed five times under the race detector. The accidents of recovery passed.
In 132 kills of all masters, with 528 more kills and pauses during their starts, a master put its data aside 34 times. Each cluster served again by itself.

The promise check met another way with seed 85001 ([the run](../../test/promises/runs.md#9-after-the-third-series-of-fixes)). If the others lose their leader after they have committed the write, `keepVote` finds no leader, and takes that for an unsafe log.
The master then puts sound data aside before its removal is committed, and never takes it back. It has no vote until the others have a quorum again, and in that run one of them lost its folder first.
Now `rejoin` has the others commit another write before it puts data aside. If they cannot, or cannot list the members within 3 s, it begins again, and so starts from its own data if they have no quorum.
That costs one more write for each rejoin. `etcd.TestBugAMemberThatReturnsAsTheQuorumEndsGivesUpItsVote` stops a member at two moments, and without the change neither start ends.
If the quorum ends between that second write and the member's promotion, its vote is still gone.

A sixth reviewer tried to break that change, found no fault, and changed no code. Trials that are not in the repository stopped a second member before the returning one had the list of members, and again just before `keepVote`:

- With a damaged folder, another member's or an empty one, it had not started after 10 s. It rejoined once the quorum was back.
- With an old copy or a moved folder, it started from its own data, as one that finds no quorum does: with a checkpoint, and through `Resumed`. It then had the write that it had missed.
- With a copy from before its last rejoin, it was told that it had been removed, and the start failed. That also happens if the quorum ends before the start. By the code, it used to wait here. The next start rejoined, once the quorum was back.
- With the alarm of a full database just raised by hand, the second write passed and the member rejoined. No database was really filled.

No start went through `rejoin` more than twice. With real processes, a new master returned to two of 54a231f or of 7b6468c, and one of those was frozen at that moment, twice for each version. Three times it kept its data, and the two served.
Once it had already put its data aside, and the cluster served after the frozen one woke. Five members were not tried.
The new test passed 10 times on busy cores, and 10 times under the race detector. All of `internal/kv/etcd` passed once each way, and `.ci/run accidents` passed once.

That left a case. If `keepVote` found no leader and the others elected one within 3 s, the second write passed, and sound data was still put aside.
`etcd.TestBugAMemberThatReturnsDuringAnElectionGivesUpItsVote` showed it four times of four. Now `rejoin` begins again after that write, and gives up the vote only when it has found no leader three times.
It cannot look for ever, since a leader of an earlier version never says that it leads. A return to such a leader costs two more rounds, each with a write and a reading of the master's folder.
All members are now asked at once who leads, so that a frozen one of five does not use up the time. That has no test.

A second review found nothing. Between two addresses that took connections and never answered, `askLeader` found the leader within 2 ms. With only such an address it gave up after 3 s.
The power cuts in [B114](614-b114-old-masters-used-a-term-again.md)'s review ran with this change, with three masters and five, and with one of 08f3583 or 7b6468c. The masters always came back by themselves.

## Far behind, or moved

A member whose folder has moved now keeps its vote if a majority of all members says that it refuses the earlier runs ([B116](616-b116-a-copy-shared-a-hung-masters-vote.md)). That already had to do for an exact clone.
Members of an earlier version refuse nobody, and count towards that majority only if the folder is where it began.

A member that was far behind could not compare its last entry, since the others looked only after their last snapshot. They now look in all the files of their logs.
One that is over 20,000 entries behind compares nothing. No leader has entries that reach back to its log, so a snapshot replaces all that it has. Nor can it win an election, since most members have a later write of the present term.

Tests: `accidents.TestBugMasterInANewPlaceGivesUpItsVote`, which was an expected failure, and `etcd.TestBugAMemberThatIsFarBehindGivesUpItsVote`. `TestBugACopyOfAHungMemberSharesItsVote` passes as before.

Cost: a member that is sent a snapshot may start etcd twice. To answer for an old entry, a member reads its log from that entry's file on. Not measured.

**One of five that has missed a change of members** used to rejoin too. There a second member may lack the latest write and the change. If this folder is an old copy, those two and a removed member could elect a leader.
It now keeps its vote if the leader says that every other voter has all that was committed when it first asked (`allHaveCommitted`). That is what four voters or fewer give for nothing. It waits up to a second for it.
`etcd.TestBugOneOfFiveThatMissedAChangeGivesUpItsVote` was an expected failure that asked one function, and now runs five members. `TestOneOfFiveRejoinsIfAnotherIsBehind` has the opposite case.
One that rejoins all the same has now first told the others of its run. By the code, a frozen member makes that and the wait take about 4 s. Such a restart took 20 to 30 s in three runs with real processes, and 16 and 26 s at ad33830.

**What is left.** One of five that has missed a change still rejoins while another is off. A member with a damaged folder, or a log that lacks what it has acknowledged, must give up its vote. So must one whose leader is of 7b6468c or before, which does not say what it counts on, or whose folder is, since its runs have no numbers: `etcd.TestBugAFolderOfAnEarlierVersionGivesUpItsVote`, an expected failure.

A second review only read the rule of 20,000 entries. Its test does not need it: `TestBugAMemberThatIsFarBehindGivesUpItsVote` passes without it, since the others still have the entry in their files.
etcd keeps more entries than that if they are made while it sends one snapshot. A member that returned just then, with a forked log of the same terms, would not be compared.

A later reader weighed the vote that `TestBugAMemberThatMustCatchUpHasNoVoteMeanwhile` asks for. It would be safe, but etcd's Raft votes by its own log alone, so it takes a fork of that library or a forged log.
Nor would it cover a quorum that ends just before the others' write. It was not built.
