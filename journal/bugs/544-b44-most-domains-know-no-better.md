# B44: Old masters serve if most failure domains know no better

## How it showed

Of three machines, the first was down for a while. Then power was cut, the second was put back to a snapshot of that age, and the third stayed off. The first two served, denied a newer table, and forked the history.

## Cause

The disks of the two machines that run are, byte for byte, those of a cluster that lost power at the moment of the snapshot, and whose third machine never came back.
That cluster must serve: the promise is to survive one machine. No rule that looks only at those two disks can serve in one case and wait in the other.
Their clocks cannot decide either, since a cluster may be off for any length of time.

## Fix

The wrong answers are not fixed. Only waiting for every failure domain after each restart of the masters would cure them, and then one dead machine would stop the cluster at the next power cut.

The damage is limited. The history notes the domains that missed the vote, and the collector deletes nothing until each has agreed, or all its nodes are declared lost. So the files of the
later history are still there when the third machine objects within `--lost-after`, which is five minutes by default. Servers still trim the logs that they have written since.

## Test

`accidents.TestBugMostDomainsKnowNoBetter` is an expected failure. `sim.TestNothingIsCollectedUntilAnUnheardDomainAgrees` shows the hold, and its end.

## Cost

Garbage stays for up to `--lost-after` when the masters restart while a whole failure domain is off. A new field in the history, which earlier versions ignore.

## Second review

The test is the original. The argument was read for a third witness, and none was found: servers keep no state, clients may all be new, and a bucket is optional.
Waiting for every domain would break the promise that a cluster returns from a power cut while one storage node stays off.

## An attempt to refute it

A third reader, who had not written the argument, attacked each of its steps. The conclusion stands, but one step claims too much.

- **"That cluster must serve" is not true of the test's own case.** There the first machine went down 8 s before the snapshot, and the second's records show its lease gone. The sound cluster with those disks has had
  two machines fail, and no promise makes it serve. A rule could refuse the consent of a domain that was down when the timeline ended, and would pass the test.
- **That rule does not fix the bug.** Let the first machine fail at the moment of the snapshot. The two disks are then those of a plain power cut, after which one machine stays off, and that cluster must serve.
  The other two machines may have gone on for a year. Nothing that they did is on a disk that runs, since every write went to the second, which has forgotten it, and the third, which is off.
- **Nor can the second disk show that it was restored.** A snapshot of a block device keeps inodes, times and names. A counter outside the disk, such as a TPM's or the hypervisor's generation ID, would show it. Tern cannot count on one.
- **A third copy of every write would not help,** since the first machine was off, and the promise is to go on writing without it.

So no rule that serves after a power cut with one domain off can be right in every case. The narrower rule was not written. It would stop a sound cluster whose machines were switched off one after another, if the last
then stayed off, and would leave the bug for any snapshot within a lease of the first failure.

## Review of 2 January 2027

By argument only, and it stands, also for the test's own case. [The guarantees](../../docs/design/guarantees.md#how-long-a-request-can-wait) promise service within 60 s of when most masters and most failure domains run again,
whatever failed before. So the narrower rule would break a promise after kills and a power cut alone.

Assume that promise, and that a restored disk bears no sign of it. In one history the first machine fails, power is cut 8 s later, and the third never returns. In the other the second and third go on,
and the second is later put back to that moment. The first two machines have the same disks in both, and must serve in the first.

## Folders that are restored as files

Each argument above assumes that a restored disk bears no sign of it. That holds for a snapshot of a block device. It does not for `cp`, `rsync`, `tar` or a backup of files, and so not for the test's own case.

**Fix.** The empty file whose name has a storage node's position is only ever renamed. Its name now also has its own time of birth, which no program can set. A node that finds another time there
votes as a copy. A failure domain that has only such votes counts only if every domain agrees, is declared lost, or is given up with `tern forget-store`. The doubt ends when the node [has caught up](#a-glimpse-of-the-old-timeline).
A power cut, a new mount point, a new machine or a new container changes no time of birth, so those raise no alarm. An accepted loss counts votes as before.

**Test.** `accidents.TestBugMostDomainsKnowNoBetter` failed before, and now passes. It also requires that the masters say why they wait. `timeline.TestCopiesOfFoldersCountOnlyIfEveryDomainAgrees` and
`store.TestAFolderIsACopyUntilItsNodeHasFollowedTheMasters` have the rule and its opposite.

**Cost.** If the masters restart while one node starts on a moved or restored folder and another domain is off, the cluster waits for that domain or for a person. A longer name of one file, and a new field in a vote. Earlier versions ignore both.

**What is left** is a restore that keeps times of birth, a file system that has none, and a folder that an earlier version wrote last. `accidents.TestBugMostDomainsKnowNoBetterAfterADiskIsPutBack` keeps the file's birth, and is an expected failure.
The two histories of the last review apply to it unchanged: the machines that run have the same bytes and the same file systems in both, and the guarantees demand service in the first.

## A test that this changed

`TestLogInDoubtIsNeverGuessedAt` rolls one storage node back by copying its files, and restarts the cluster with another node off. It failed after this fix, since no server starts until that node returns or is forgotten.
That wait is the fix. The test now runs twice: with its old steps on a snapshot, which a node cannot tell from its disk, and on a copy of files, where the servers are started after `forget-store`. Both have all the old assertions.

## A glimpse of the old timeline

**How it showed.** A reviewer froze the first machine instead of stopping it, and woke it before the second came back. In one of three runs with real processes, the masters confirmed the old records with the copy's vote.

**Cause.** The doubt ended as soon as the node followed any confirmed timeline. The restored master gives the other a quorum a moment before it proposes, and a node that asks just then finds the old timeline confirmed.

**Fix.** The doubt ends only when the node has seen a proposal confirmed, or has followed one timeline for 15 s. Until then the file's name keeps the old time of birth, so a restart does not end it either.

**Test.** `registry.TestBugACopyThatGlimpsesTheOldTimelineVotesAsAnOriginal` fails without the fix. `store.TestAFolderIsACopyUntilItsNodeHasFollowedTheMasters` has the restart.
In six more runs with real processes, the masters confirmed nothing.

**Cost.** The costs above now also apply for 15 s after a node has joined running masters on a moved folder.

The review found no fault in the two histories. The setup of `TestBugMostDomainsKnowNoBetter` moved into a helper unchanged, and the test requires more than it did.

## An outside etcd that was restored with the node

**How it showed.** By reading. Such an etcd answers with no master, so the copy followed the old timeline for 15 s, and then voted as an original.

**Cause.** Time alone ended the doubt, and it shows nothing about a domain that is off.

**Fix.** The doubt ends on [nearly](#a-master-that-wakes-ends-the-doubt) the evidence that a vote would need. After 15 s of checks that all succeed, by when restored leases have run out, a node's lease must hold in every failure domain that is not declared lost.
A node that knows better renews none.

**Test.** `registry.TestBugACopyCountsInFullBesideARestoredOutsideEtcd` failed before, and is unchanged. `TestACopyIsInDoubtUntilEveryDomainRunsOrIsLost` has restored leases, and both ends of the doubt.
The case "a long time" of the last section's test was the same history as this bug, and wanted the opposite. Its cluster now has three storage nodes that run.

**Cost.** A moved node stays a copy for as long as another domain is off and not declared lost. Meanwhile it lists the storage nodes and volumes once a second.

## A copy vouched for the old timeline

**How it showed.** By reading. Between the restored master's quorum and its proposal, a master that had been frozen could answer from its old records, on the word of its own storage node and the copy.

**Cause.** The doubt applied only to votes. To vouch is to say that the node has never left a timeline, which a copy cannot know.

**Fix.** It vouches for nothing until it has caught up.

**Test.** `registry.TestBugACopyVouchesForTheOldTimelineUntilAProposal` failed before, and is unchanged. It shows the node's answer, and not a client's.

**Cost.** For look-ups and questions about tables, a node that joins running masters on a moved folder is down for 15 s more. If one of two other domains is off, they wait until it returns, is declared lost (`--lost-after`), or is forgotten.

## A copy served a server that had been fenced

**How it showed.** With real processes and an outside etcd, a server was frozen and the first storage node killed. etcd and the second were copied, and the cluster went on. Then those two were put back, the third stayed off,
and the server woke. It told a client that knew its address that an acknowledged row did not exist, in spite of the two fixes above.

**Cause.** The copy had forgotten the server's fence, and still answered for its logs.

**Fix.** It answers no call until it has caught up.

**Test.** `registry.TestBugACopyAnswersAServerOfTheOldTimeline` fails without the fix. The case with real processes was run again, and gave only retryable errors. It is not in the suite, since it copies a running etcd's folder.
With a master that started 20 s after the restore, ad33830 denied a table. With the two fixes above, and 40 s, the master waited and said why.

**Cost.** That of the last section now applies to reads and writes too: the node is as good as down until it has caught up, and `tern status` calls it down.
In one run each, a write succeeded 16 s after all three nodes had been moved under running masters, and 4 s after `forget-store` with one moved and one off.

## The status gave bad advice for a copy

**How it showed.** In a review with real processes, the status said of a node that was waiting on a moved folder: start it again, or run `tern forget-store` on it. A restart begins its 15 s again, and the node to forget is the one that is off.

**Cause.** The master kept only whether a storage node had answered, and not its refusal.

**Fix.** The status quotes the refusal of a node that holds its lease. The node's own warning says what it waits for.

**Test.** `accidents.TestTheStatusSaysWhyAMovedStoreWaits` fails without the fix. It also shows that `tern forget-store` ends the wait.

The review found no false alarm after kills, a rename of the folder, or upgrades from 54a231f and ad33830. `tern up` served on a copy of its folder. With one node moved and one off, `--lost-after` ended the wait, also across restarts of each master.

## A master that wakes ends the doubt

**How it showed.** In the same review, the first machine was frozen with its master. An outside etcd and the second storage node were put back to copies of that age, the third stayed off, and the master woke.
After `--lost-after` it denied a newer table. With the third node on an empty folder, it did so after 15 s.

**Cause.** A master that wakes proposes no timeline, so there is no vote. It leads in the old one, and declares the third node lost, which ends the copy's doubt. And a node on an empty folder holds a lease, although its vote would not count.

**Fix,** for the timer. A node's record says if it is lost by its absence alone (`Overdue`). A copy still waits for such a node, and so does a vote that has a copy in it, or a restart of the master would end the doubt.
`tern forget-store` takes the mark away, also from a node that is lost already. Nothing changes where no folder is a copy.

**Test.** `accidents.TestBugAMasterThatWakesGivesUpTheDomainThatKnowsBetter` failed before. It now also requires that the status names the way out. `registry.TestBugAnOverdueDomainEndsTheDoubtOfACopy` has both rules and their opposite.
`registry.TestAStoreIsOverdueUntilItIsForgottenOrReturns` shows what takes the mark away.

**Cost.** If a node starts on a moved folder while a whole domain is lost and not replaced, it waits for that domain or for a person, and no longer for `--lost-after`. With three domains the cluster waits too.
So does a cluster that is moved or restored as files while a domain is lost and not replaced, however long ago that was.
A new field, which earlier versions ignore. A leading master of such a version neither sets the mark nor takes it away: by reading, `tern forget-store` then succeeds and ends no wait, until a master of this version leads.

**Not fixed.** A node on an empty folder still ends the doubt: `accidents.TestBugAnEmptyFolderEndsTheDoubtOfACopy` is an expected failure. No fix was built for it.
It could be left out of the count, but it may need the copy to be refilled, and then each would wait for the other.
By reading, so does a spare node that takes the lost one's place in every volume, since only the members of volumes are waited for.

**Also left,** by reading: a copy answers callers that name no timeline, as servers of 54a231f do.
