# B11: A copy of a cluster deleted the original's files from the bucket

## How it showed

A cluster was stopped, and its folders were copied to try something out. The copy was compacted, and its collector deleted the original's only copies
of its files. The original then refused to start, and after following its advice could read no row.

## Cause

Whichever of the two marked the bucket first owned it. Nothing told a copy from the original.

The two also give out the same incarnation IDs, and file names began at 1. So each file of the copy had one chance in 256 of overwriting one of the original's.

## Fix

- Each master records a digest of its place in etcd: the machine's ID and network cards, and the folder's path, inode and time of birth. With an outside etcd, its addresses stand for the folder.
- A copy always begins a new timeline. A timeline owns the bucket only if one of its masters is in its recorded place, or after `tern confirm-recovery --claim-bucket`.
  Until then the cluster serves, leaves no mark, and deletes nothing there.
- It leaves a notice instead, and the original then stops deleting too. The "copy" may be the cluster's new home, with acknowledged writes that the old machines know nothing of.
- Earlier versions recorded no places. Their cluster is taken for the original if it has marked the bucket in this timeline, or a server has run since before it. Otherwise a person is asked,
  since trying an upgrade on a copy is the likeliest way to meet this bug.
- In a cluster with a bucket, an incarnation's file names begin at a random one of 2^48 numbers.

A clone of whole machines that keeps the ID, the paths and the network cards' addresses looks like a reboot from within. Only the marks guard against that, as before.

## Test

`e2e.TestBugACopyOfAClusterDeletesTheOriginalsFilesFromTheBucket`. In `test/accidents`: `TestAMovedClusterAndItsOriginalBothWaitForAPerson`,
`TestUpgradeOfACopyDeletesNothingFromTheBucket`, and for false alarms `TestRestartsDoNotStopCollectionInTheBucket` and `TestRollingUpgradeDoesNotStopCollectionInTheBucket`.
`TestBugAnExactCloneDeletesTheOriginalsFilesFromTheBucket` is an expected failure.

## Cost

Garbage stays in the bucket until a person confirms: after every master's folder has been moved or restored, after a copy has run, and once after an upgrade in which no server kept its lease through the masters' restart.
One more request to the bucket in each round of collection. A file's name takes up to 8 more bytes in the catalog. A new key in etcd, which earlier versions ignore. Speed was not measured.

## Second review

- A copy that was started with `recover-master` still deleted the original's files. Its status asked for `tern confirm-recovery` on account of the recovery, said nothing of a copy, and that command claimed the bucket.
  While deletes are held, it now only releases them. A cluster that may be a copy then says so, and needs the command again: `accidents.TestBugConfirmingARecoveredCopyDeletesTheOriginalsFiles`.
- A copy that was restarted twice, compacted and had its table dropped deleted nothing.
- The original went on collecting after restarts of its only master, after power cuts, and after `recover-master` in its own folder with one confirmation. A real reboot was not tried.
- The tests listed their garbage after the drop, and failed if it had been collected by then, as it had in 5 of 64 drops on a busy machine. They now list it first.
- The client sent the command again if its answer was lost, and so gave that second confirmation itself. It now reports an unknown outcome (`client.TestBugALostAnswerConfirmsARecoveryTwice`, which failed before). Look at `tern status` before you repeat it.

In the simulation, the answer to `confirm-recovery` was lost or late, or its master was killed or paused. The client never sent it again, and never called it refused.

## A second confirmation, and exact clones

A person or a script that repeated `tern confirm-recovery` in a copy still claimed the bucket. The claim is now a call of its own, which only `--claim-bucket` makes, and which is refused while deletes are held.
`TestBugConfirmingARecoveredCopyDeletesTheOriginalsFiles` now confirms twice, and lost the original's files before.

An exact clone is left. Take two runs in which the cluster stops, and the same machine IDs, network cards, paths, inodes and bytes start again. In one that is a reboot. In the other it is a clone,
and the original's disks lie on a shelf. The original runs no code in either, so etcd, the storage nodes and the bucket are the same in both; the test even uses the same folders. The first run must delete
files that were in use before the stop, once they are compacted or dropped, and the second must never delete them. A delay only moves the loss. The one rule that is safe in both keeps those files until a person
claims them. It would hold a table's dropped and deleted rows in the bucket after every power cut, with no bound, so it was not built.

A further reviewer ran the two accidents that use `--claim-bucket`, and otherwise only read. Both require all that they did, and one now confirms twice. The argument stands for a clone that is exact.
More marks of identity, such as a disk's serial number, would only make fewer clones exact. It shows that the choice is between this loss and garbage after every power cut, not that no choice exists.

Another ran five more copies with real processes: one recovered from the saved records, at once or after it had run; one whose three masters got new disks in turn; a copy of a copy; and one that was given `--claim-bucket`
while deletes were held, which was refused. Each was confirmed three times, restarted and compacted, and its backup was deleted. None deleted a file of the original, and each collected once it was claimed.

## Review of 2 January 2027

By argument only, and it stands. Assume that a clone has all that a process can read of its machine, that the original is silent, and that deleted rows leave the bucket with no person.
The two histories are those above. Holding the files after each power cut would not even be enough: a virtual machine can be cloned with its memory, and the clone then sees no restart at all.
So the only rule that is safe with every clone deletes nothing. A lease in the bucket does not help, since a silent original renews none.

## An original that is running

Those arguments assume a silent original. But one that was running lost its files too, if the clone marked first, as it does when it starts between two of the original's rounds. The original then held its own deletes, and the clone went on.

**Fix.** A cluster in its own place that finds another's mark leaves the object `rival`, and whoever finds that deletes nothing until a person claims the bucket. The leader looks once in each `--collect-every`, apart from
its rounds, which may be held or rest for minutes. A file is deleted only after a check for rivals that comes three such pauses after it was first found to be garbage. None of that needs a restart, so it covers a clone of a machine's memory.
An original that is started too late refuses to run, as before, but now also stops the clone from deleting more.

**Tests.** `clustertest.TestBugACloneThatMarksFirstDeletesTheFilesOfARunningOriginal` loses a file without the wait. `clustertest.TestARunningClusterObjectsToAnothersMark` fails without the separate look.
Each has one whole cluster, and stands in for the other with a copy of its records or with a mark.

**Cost.** Garbage stays 30 s longer by default, and a new leader begins that wait again. So a full bucket gets room later. There are two more requests in each round. A clone that is refused at its start holds the original's deletes until a person claims them.
Earlier versions neither object nor heed an objection.

**What is left** is an original that does not reach the bucket during those pauses, or has no leader. No fix is possible for that, if garbage is ever to be deleted with no person. Let a cluster delete some file f at time T in a history with no clone.
Take a second history in which its machines are copied exactly while f is in use, and the original is silent from then until after T. The copy is given the same requests. Its memory, its disks and every answer of the bucket are
as in the first history, so it deletes f at T, and the original needs f. That holds for any claim, lease or delay.

## A bucket that takes no writes

**How it showed.** A review found that a clone deleted the files of a running original from a full bucket.

**Cause.** Neither a mark nor an objection arrives there, and deletes still work. The collector ignored a mark that failed, so that such a bucket would get room.

**Fix.** A round deletes from the bucket only if its mark has arrived, and so has a new object of an objection's size: a full store may still replace an old one. After a failure the status says why, and the wait for an objection begins again.
`tern confirm-recovery --claim-bucket` lets deletes go on until the next mark arrives. No new mark is counted while that object is refused, or the cluster that had counted further would take the other's mark for an old one of its own.
Only the leader's memory has the claim, since a clone of its disks would inherit a stored one.

**Tests.** `clustertest.TestBugACloneDeletesTheFilesOfARunningOriginalFromAFullBucket` and `…FromABucketThatTakesNoNewObject` each lose a file without the fix. The first asked for the status to speak of a clone,
which no cluster can know there, and now asks for the true reason. `TestAFullBucketIsCollectedAfterAClaimOrOnceItHasRoom` has both ways out, and the end of a claim.

**Cost.** A bucket that is quite full gets no room without a person, and meanwhile writes stop as they do when it is away. One failed mark delays garbage by three rounds, and is in the status for one. Two more requests with each mark.

**What is left** is as above: an original whose own requests fail while the clone's succeed.
