# B114: Masters on old disks used a Raft term again

## How it showed

It was found by reading, in the review of [B17](517-b17-masters-undid-committed-entries.md), and then shown with three members of etcd in one process. One hung. The other two went back to copies
from before the last election, and went on. The first woke, followed their leader, and denied a key that they had committed. It never noticed.
In a cluster, the storage nodes usually refuse such a start before its log is long enough for that.

## Cause

Raft takes two entries with the same index and term for the same entry. The old members elected a leader in the term that they had forgotten.

## Fix

A member that starts from its own data without a quorum of others first raises its term to 16 times the Unix time (`skipUsedTerms`). The member that hung then cannot append,
notices that, and catches up as in B17. Members that start in the same second take the same term.

This rests on the clock. The term has an era above the clock's bits. A member whose stored term is over a minute ahead of its clock begins the next era, so terms follow the clock again at once (`freshTerm`).
A clock before 2025 or after 3000 is ignored.

## Test

`etcd.TestBugOldMembersUseATermAgain`, which failed three times of three without the fix. `etcd.TestAMemberThatCannotAppendIsNoPartOfAQuorum` needs two members whose term is later than the third's.
It gave them ten more, and now gives them an hour more. Its checks are unchanged.

## Cost

Such a start can take one more election, which is up to a second. Not measured. Terms are large numbers now.

## Second review

It held in three runs each of three members that restarted together with terms from equal clocks, from clocks up to an hour apart, and from one clock 200 years ahead. They served within a second, and lost no key.
After one start with clocks that were ahead, the first case showed again (`etcd.TestBugOldMembersUseATermAgainAfterAClockWasAhead`, which failed three times of three). The eras fixed that.
The changed test is as strict as it was: it fails three times of three if a read passes for a quorum's write.

`TestAnOldLeaderSurvivesAMemberWithALongerLog` failed once under the race detector, with no snapshot sent. It needs the old members' leader to have the later term, which since this fix depends on the second
in which each member starts. That is the likely cause; the failure did not come again in 20 runs. Its setup now gives the old members that term, as that of `TestAMemberThatCannotAppendIsNoPartOfAQuorum` does.

The eras were read by a third reviewer, who found nothing beyond what is left below. No wrong clock was tried again.

## A wrong clock that the old disks have forgotten

The member that hung then had the later term. It woke, won an election, and answered from its own records. No choice of term cures that: the old disks cannot know how high the forgotten one was.

So members now look for the fork itself (`kv/etcd/forks.go`). One that has started without a quorum of others commits a key with the number of its run before it serves. That is its claim: the run, a revision and a term.
A member that serves, has applied that revision or a later term, and lacks the key is on the other side of a fork. One that is only behind has applied neither.
The claimant tells the others until each has answered, and a member that serves compares claims once before it takes a run's requests. Two that have forked refuse each other.
One that lacks the claims of most voters starts again, and so gives up its records only if the storage nodes have confirmed the others'.

Tests: `etcd.TestBugOldMembersHaveForgottenAClockThatWasAhead`, which was an expected failure, and `TestBugAMemberThatWasCutOffLeadsAcrossAFork`. `TestAMemberThatIsOnlyBehindHasNotForked` looks for false alarms.
That test found a fault in the first version: the key had no checksum, so each member took its database for damaged at its next start.

Cost: a key for each master's name, outside Tern's prefix, and the path `/tern/claim` at the peer port. Such a start makes one more write, and waits up to 0.3 s for a frozen member.
The first request of each run waits for one call back, for up to 3 s. Not measured. Members of earlier versions neither make nor judge claims.

### Second review of the claims

Real processes under load went through 132 kills of all masters, with 528 more kills and pauses during the starts that followed: with three masters, with five, and with one of three at 7b6468c.
About half ran before the repairs below. No member found a fork or was stuck, and no row was lost. Nor was a fork found after a snapshot, a new disk, a recovery with two joins, or a start with a full database.
Both tests of the fix fail without claims. Two faults were found and repaired:

- A leader that hangs may pass a claim on after a later run of that member has made its own. The late one replaced it, and a member that compared claims afterwards refused a sound peer for the rest of that run:
  `TestBugALateClaimMakesASoundMemberSeemForked`, which hands the leader such a request. A claim is now written on the condition that its key is unchanged, which costs one read.
- A comparison that failed passed for agreement, and the third member denied a committed key: `TestBugAForkPassesIfTheComparisonFails`. The request is now refused, and the next one asks again.
  The call has 3 s, like that of `withhold`, which already gives no stream to a member that cannot be called back (B116). `TestAMemberThatIsSlowToCompareHasNotForked` looks for false alarms.

### Second review of those two repairs

Nothing was found. Two of three members started without the third, their streams were broken, and a proxy spoiled the calls to `/tern/claim`. Each case ran four times, with real etcd members in one process.

- For 5 s every call had an error, a broken connection, half an answer or none. A write succeeded within 0.6 s of the end of that, and within 1.7 s where the calls had hung.
- With three calls in four broken, or all answered with 404 as by an earlier version, a write succeeded within 0.6 s. With each delayed by 2.5 s, it did within 3.4 s.
- The third member then joined, and made a quorum with the second alone. Neither asked to start again.

In three earlier runs of each case the test had not confirmed the two starts. Three times a member then asked to start again, after calls that failed or hung for 5 s.
An unconfirmed member does so after any 5 s without a quorum. The repairs' three tests passed twice. The condition on the claim was otherwise only read. TLS, earlier binaries and the race detector were not used.

## A later claim, and a start with none

A claim showed nothing to a member that had not come as far. If the old members used the term of the one that hung again, and restarted once more after they had passed its revision, it took their entries for its own.
Now each claim also writes a key that is never changed or deleted. Two members that serve compare a sum of those keys, up to the lower of their revisions. With one history the sums are equal, however far one is behind.
If they differ, both count the other as forked. A member that does not serve yet neither judges nor is judged, as before.

A member also served without a claim after three failed attempts, as when its database was full for a moment. Now it tries until it succeeds, stops, or has to start again, and serves only in the first case.

Tests: `TestBugOldMembersUseATermAgainAndClaimLater`, which was an expected failure, and `TestBugAStartWithAFullDatabaseLeavesNoClaim`. Each failed three times of three without the change, the second because the members had no claim.
`TestAMemberThatHasMissedSeveralClaimsHasNotForked` looks for false alarms. So did a trial with real processes under load, which is not in the repository:
155 kills of all masters or all but one, which hung or ran on, with 465 more kills and pauses during the starts that followed. It had three masters, five, and three with one at 08f3583 or at 7b6468c.
No member of this version found a fork or was stuck, and no row was lost. The kills were of processes, and no power was cut.

Cost: a key of some tens of bytes for each master at each start without a quorum, for good. Each comparison reads them all. Not measured.
A master whose database stays full does not start, but the proposal of a timeline already waited for the same.

### Second review of the sums

No false alarm was found. Real processes under load went through 223 power cuts of all masters or all but one, many of them during a start. Each shut the masters' ext4 down without flushing it.
In 56 rounds the remaining master hung, and 15 began with the alarm of a full database, raised by hand. There were three masters, five, and three with one at 08f3583 or at 7b6468c.
No member of this version found a fork or was stuck, and no row was lost. That program had the comparison of logs that is described below, and made 314 of those.

With etcd members in one process, two or three whose databases were over their quota made room by themselves, and served within 6 s. One whose quorum ended just before its claim served 0.7 s later if the quorum returned at once.
If not, it asked to start again after 5.5 s, and had not served. These trials are not in the repository.

In 51 tests of `test/accidents`, with old folders, recoveries, replaced masters and upgrades from 54a231f, no member found a fork. The three tests of the sums passed eight times on busy cores, and twice under the race detector.

One fault was found and repaired. A crash loop added keys without end. On busy cores a comparison took 0.07 s with 10,000 keys, 0.7 s with 100,000, and 2.6 s with 400,000. After 3 s it fails, and the members refuse each other.
Now a start leaves no lasting key once there are 10,000: `TestBugClaimsGrowWithoutBound`, which failed three times of three without the limit. Later claims are not in the sums, but are still compared as below.
With that comparison and no lasting keys at all, `TestBugOldMembersUseATermAgainAndClaimLater` passed three times of three.

## A hang just after the copies were made

The third member may hang after one election and one write that the copies lack. It has then not reached the revision of the old members' first claim, so neither that nor the sums show anything.
If their clocks were behind, they used its term again. It kept its write, skipped their first entries, applied the rest, and answered from that mixture.

A claim now has its index in Raft's log too. A member that has applied that index and lacks the claim has forked, whatever its revision. One that is behind it reads up to 64 entries of its log from the last that it applied,
and asks the claimant for the same. Two entries with the same index and term and other data prove a fork: Raft never makes such a pair in one history.

So does an entry at or before the claim's index that has a later term than the claim. A member has one if it hung during an election, and it could then win the next and answer from its own records.
For that rule the claim's term must be no earlier than the one in which its index was committed, so the claimant makes one more read before it notes the term.

A comparison that is not ready within 3 s fails, and the request is refused. The reading goes on, and the next comparison uses it, so a slow disk only delays the members.
A log that no longer has the entries shows no fork. That is for a member that is far behind, which is sent a snapshot in any case.

Test: `TestBugAMemberHangsJustAfterTheCopiesWereMade`, with a short log, a long one, a snapshot, and logs that are slow to read. Without the change, 11 of 12 cases gave the wrong answer.
A fifth case has the election. Without its rule it failed three times of three, once with the wrong answer. The final code went through 186 more power cuts as above, with no false alarm.
`TestAMemberThatIsBehindAndSlowToReadItsLogHasNotForked` and `TestAMemberThatIsOnlyBehindHasNotForked` look for false alarms.

Cost: the path `/tern/entries` at the peer port. A member that serves and has missed a claim waits for both logs to be read, from the file that has its last entry.
For a full file of 64 MB that took 0.6 s on busy cores.

### Second review of the logs and the limit

No false alarm was found, with three etcd members in one process. In 112 rounds one was cut off, mostly as the leader, with up to 89 writes that it could not commit. The others restarted, and made more claims while their leader changed.
In eight rounds it came back to a snapshot. Each member's log was compared with the last four claims, before and after it caught up: 13,344 comparisons in all.
Nor was a fork found in six runs in which one member missed the claims that reached or passed the limit of 10,000, or in two after a recovery and two joins. These trials are not in the repository.

`/tern/entries` gives indexes, terms and SHA-256 sums, and no records. It has the peer port's guards. Its readings had no limit: see [B132](632-b132-readings-of-a-log-piled-up.md).
The new tests passed five times on busy cores, and six times under the race detector. Without the limit, the rule of the later term, or the claim's index, a test failed in each case.

etcd does not note the applied index of a snapshot. A member that got one after more than 5,000 entries refused writes with "too many requests" until the next entry came through another member.
That held up two earlier runs of the trial, which wrote only through that member. It has nothing to do with claims. A node's calls go to the members in turn, so its next write should end that: see [below](#writes-after-a-snapshot).

## Among members of an earlier version

Members of an earlier version compare no sums or logs, and those before 08f3583 no claims either. They take the calls of a member that has forked.
A first attempt had that member read their keys and ask to start again. It denied the committed key in 12 runs of 12, since etcd offers no way to hold back the calls that a member makes as it wakes.

So it now holds back its answers to clients instead (`kv/etcd/agreement.go`). After each change of leader or term, freeze of 3 s, or new stream, it answers no read or write until most voters agree with it.
One of this version agrees if their claims do. One that does not serve `/tern/claim` is asked for etcd's own hash of all keys, which every version serves, after the member has caught up.
If most have another hash, it starts again. So it does after 15 s in which their hashes cannot be compared, as when a fork has skipped a compaction.
If no member is known to be of an earlier version, one that has answered before and is now silent for 1 s counts as agreeing. Raft's streams can outlast the means to open a connection.

Tests: `TestBugAMemberAnswersAcrossAForkFromAnEarlierVersion`, which asks through the client port, and `TestMembersOfAnEarlierVersionWithOneHistoryAgree` against false alarms.
The first failed twice of twice if the member only started again, and held back no answer. Rolling upgrades of three masters from 54a231f and 7b6468c passed on real processes.

Cost: after each such event, two calls to each other member before the next answer. Among members of an earlier version, each of those also hashes its database. Not measured.

### Second review of the agreement

Two faults were found and repaired. Each test failed twice of twice without its repair.

- Watches were not held back, and told of changes that the others had never made: `TestBugAWatchCrossesAForkFromAnEarlierVersion`. Their messages now wait as answers do.
  A snapshot ends a member's streams of watches, since events that were read before it may be of the other side. Clients resume them. `TestASnapshotEndsStreamsOfWatches` failed twice of twice without that rule.
- Each new stream made a member begin again. One member whose streams broke as soon as they were made asked for twenty a second, and the other two answered nothing if a comparison took longer than that:
  `TestBugAMemberWhoseStreamsKeepBreakingSilencesTheOthers`. An answer now also leaves once an attempt that began after it was made has succeeded.

Cost: after each such event, watches wait for the same two calls. Not measured.

## Writes after a snapshot

A member was cut off for 6,600 entries, and got a snapshot while nothing else was written. It answered reads, and refused three writes of three with "too many requests".
A client with all three addresses then made six writes of six, and the member took the next one itself. So this lasts until any entry is committed through another member, or an election is held.
A master keeps to its own member, but one that has missed 5,000 entries has lost its lease. The master that leads writes the time every second, and a member that is starting has the others commit a write as often.
So a cluster can meet it for about a second, as an error that callers retry, and it has no number. That trial is not in the repository, and was not made with a whole cluster.

## The member that hung is of an earlier version

It answers with no check, and nothing can make it start again. So the others now keep it out (`kv/etcd/absent.go`). To refuse its requests would not do, since Raft also works over the connections that they make to it.
Nor may they wait until it wakes, since it then has a leader within milliseconds.

A member that has made its claim cuts itself off from each other one that has not called since the start, does not answer, and has never numbered a run. It asks that one again each second, and when it calls.
One that serves `/tern/claim` is let in at once. Of any other it reads the keys of claims at the client port, from that member's own database, and compares them up to the lower revision, as the sums do.
Only a difference keeps it out. If the read fails it is let in, since a member that is starting answers no client and may be needed for the quorum.

etcd's hash of all keys was not used: two hashes can be compared only after the same compaction, which an old disk has usually not had. Nor is the member told that it was removed.
That would stop it, and one of 54a231f would then give up what may be the newest records at its next start.

Tests: `TestBugOldMembersOfAnEarlierVersionUseATermAgain`, which was an expected failure. Its third member now also answers at its client port as an earlier version does.
`TestAnAbsentMemberWithOneHistoryIsAdmitted` looks for false alarms, with a member that is needed for the quorum. In the two tests whose first two members stand for an earlier version, those now keep nobody out. Their checks are unchanged.

Trials with real processes are not in the repository. The third master was frozen, with a term a day ahead, while the other two and the storage nodes went back to old folders.
One of 7b6468c then returned a forgotten key among masters of ad33830, in one run of one. With this change it was kept out in one run of one, and one of 54a231f in two of four. None of the five answered wrongly.
In one of the other two it stopped a restored master (B141). The last logged no warning, and its cause was not looked for.
A sound master of each version was frozen through four starts of the others, and was needed for the quorum after two. It always took a write within 1.7 s of waking, against 1.6 s among masters of ad33830.

A review found no false alarm. Its trials are not in the repository. With real processes, a third master of each of the four earlier versions and of this one was frozen through the others' start, or returned late after a power cut, and was needed for the quorum.
The cluster served within 1.2 to 7.3 s on crowded cores, in one run of each. In one process, an absent member of this version was let in with TLS, and over a link that works one way, and was removed while it called. The keys of claims can be read with TLS.

Cost: a sound member that has missed such a start, and has numbered no run, waits for one or two calls, and for 3 s more if its client port is silent.

## What is left

**It is awake while one of the others starts,** the first time or later. That one takes its messages before it has a claim, and so keeps nobody out: `TestBugAMemberOfAnEarlierVersionWakesDuringAStart`, an expected failure.
It is also let in if it answers no read within 3 s, if it has been of a later version before, or if all three are of an earlier version.

**It hung before the revision of their first claim.** No check can be complete there. In one history it hung with an uncommitted entry that they have too. In another its entry has the same index and term, and other data.
Its database is the same in both, it serves no page that shows its log, and Raft's messages carry only indexes and terms. The first member is sound, and may be needed for the quorum. The second applies its entry and answers wrongly.

In these cases, nodes that follow the new timeline do not use the member that hung, unless it has taken the key that their calls require.

A master of any version that hung also stops a restored one that had rejoined since the copy was made. That is [B141](641-b141-a-master-that-hung-stops-a-restored-one.md).
