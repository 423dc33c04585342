# B3: storage nodes on empty folders cost what was written before

## How it showed

Three storage nodes ran for 80 s on empty folders, and then on their own disks again. Every table was lost, and the status asked for nobody.

## Cause

A node on an unknown disk counted as a copy at once, however many members of its volume were in that state. The idle flush wrote rows and the
catalog to the empty folders alone, and the logs on the real disks were trimmed.

## Fix

A volume's record names the disk on which each member holds its files. A member on another disk is a stand-in, and counts as one
in all its volumes until it has been refilled in all: otherwise an empty volume, which is refilled at once, would take the flushes. With two, the volume is suspended:
`Pick` passes over it, its segments are not trimmed, and the status names the nodes. Files and segments check the record in etcd too, since a view may lag.
The stand-ins of a suspended volume join no other volume, and a volume with nothing to refill from keeps its members.

The keeper names a stand-in's disk in the records once, in each of its volumes, it has lacked no file that a sound member has. `tern forget-disk` does so at a person's word.
A node remembers every disk that a volume names, and counts files as well as appends, so that an old copy of such a disk does not pass for it.

Nodes that change disks one after another, each refilled before the next, cannot be told from a replacement of disks. If they then all go back at once, the volume is
suspended, and the status asks for the later disks.

## Test

`sim.TestBugStorageNodesOnEmptyFoldersCostWhatWasWrittenBefore`, `sim.TestBugStandInFoldersSwallowEarlierWrites`, the script `stores-on-empty-folders.sh`,
`wal.TestNothingIsTrimmedFromASuspendedVolume`, and the tests in `internal/sim/standins_test.go`.

## Cost

Reads and writes wait while every volume is suspended. In a cluster of three with two new disks, that lasts until one has been refilled. A log with a segment in a
suspended volume grows meanwhile. Each roll reads one more key from etcd (not measured). Records of volumes gain a field, and there is one new call.

## Second review

Sixty simulated runs moved two or more of three to six nodes to empty folders at once, with writes, flushes and power cuts meanwhile, and then threw those folders away.
None gave a wrong answer. In one, two nodes had been refilled and went back together just before a power cut. The logs were then in doubt, as after any loss of two disks.

**What is left.** Three nodes move to wrong folders in turn, each refilled before the next, and then all go back at once. While the wrong folders exist nothing is lost, and nothing is deleted
from the first disks (`sim.TestNodesThatWereRefilledOnOtherFoldersAskForThem`). If they are gone, as a container's own are, even the earlier rows cannot be read:
`sim.TestBugNodesThatWereRefilledOnOtherFoldersLoseEarlierWrites` is an expected failure.

Up to the return, every node sees just what it would see if three failed disks were replaced in turn. That must need no person, and the logs must be trimmed afterwards,
so the records come to name files that only the new disks have. The return is then the loss of all three. Making the third change wait for some time or for a person
was considered and not built: a slower rollout would pass, and one changed disk would no longer be a repair. To avoid it, put such nodes back one at a time, with `tern check --wait` between.

## Folders that are known not to last

The loss needs wrong folders that vanish. One under a missing mount stays on the root disk; a container's own goes with the container. A node can often tell that kind by the type of
its file system. Its record now says whether its folder was on another type than tmpfs, ramfs and overlayfs. If so, it refuses to start on a new folder of those types, so a bad rollout stops at its first node
(`accidents.TestBugAFolderThatGoesWithItsContainerReplacesADisk`, which uses tmpfs, and skips if the tests' own folder is of such a type). A cluster that has always run on such folders is not affected.
The cost: to move a node to such a folder on purpose takes a new name. A node is protected from its first start with this version on.

A folder that is mounted from a real disk and later deleted, such as an `emptyDir`, still looks like a new disk. For that case the expected failure cannot be made to pass. It asks for rows `a` and `z` to be read
after all three copies of an acknowledged write to the same tablet are gone. The first disks are the same whether that write went to `b` or to `a`, so to serve `a` would in one of the two runs be a wrong answer.
The write could be refused instead, but only by having the second of two replaced disks wait for a person.

A further reviewer ran that test, and otherwise only read. The refusal needs a node that last ran on a disk, a volatile folder and a new disk's identity, all three. So a cluster that has always been
in a container or in memory, as `tern up` may be, never meets it. The argument above stands: no record that outlives the wrong folders says which rows were written to them.
A folder under a missing mount is still taken for a new disk, which is safe as long as it is kept.

Another ran attacks, and found nothing. With real processes, a node on tmpfs was refused three times in a row, and the cluster served once its disk was back: with all three nodes so at once, under a master of 7b6468c,
and after `recover-master --accept-loss`. In 120 simulated runs, each of three or four nodes had two disks, with eight changes between them 0 to 30 s apart, amid writes, flushes, compactions and kills of servers.
No read was wrong. Every acknowledged row was read in the end, in two runs only after one or two disks were changed back.

## Two attempts, on 2 January 2027

Both made a changed disk wait for a person, since a change of disks is no ordinary kill or power cut. Both were run in the simulation, and dropped.

- **No refill makes a stand-in a member.** The rollout then stops at its second node. But so does every cluster at its second replaced disk, however long after the first.
  `sim.TestTwoStandInsTakeNothingUntilTheyAreRefilled` and `sim.TestThreeStandInsWaitUntilAPersonGivesADiskUp` failed, since they require that a refill ends a suspension.
- **Only the change of a volume's last first disk suspends it.** The status asked for that disk. But the open logs went on acknowledging on the two wrong folders, which are a quorum.
  After the return, the logs were in doubt and neither earlier row could be read, in 8 of 8 runs. So the third change is too late to stop at.

**The argument, precisely.** Assume that nothing marks a folder as one that will be thrown away, and that disks which fail one after another, with a repair in between, are replaced with no person.
In one history three disks fail in turn, and a write is acknowledged on their replacements. In the other the nodes move to wrong folders in turn. Every node sees the same up to that write, so it is acknowledged in both.
All its copies are then destroyed. Nor can the earlier rows be served: the first disks are the same whichever row it changed. Giving up the second assumption is the first attempt above.

## A disk that was left in working order

The argument assumes that every node sees the same in both histories. It need not. A disk that fails takes its node down, or reports errors. A rollout tells the node to stop while its disk works.

**Fix.** A node that is told to stop records that in etcd, if its disk works and still has its identity. If it then starts on a new folder, it takes the key `swap`, which one node can hold.
The first is refilled as before: one folder that is thrown away is one lost disk. A second waits before it registers, so it counts in no quorum and no listing. Its log and the status say why.
The key is freed when its holder is back on the disk that it left, or by `tern forget-disk` with its name. So a rollout that waits for each node stops at the second, and the cluster serves.
One that does not wait takes the third down too, and writes wait. Crashes and failed disks need no person, as before, which is what the earlier attempts broke.

**Tests.** `sim.TestBugARolloutToOtherFoldersLosesWrites` runs a rollout at three speeds, undoes it and throws its folders away. Without the fix it loses rows.
`accidents.TestBugARolloutToOtherFoldersGetsPastItsFirstNode` does the first two steps with real processes and SIGTERM.
`sim.TestDisksAreReplacedInTurnAtAPersonsWord` and `sim.TestRestartsCrashesAndMistakesThatAreUndoneNeedNoPerson` are the opposite cases.

**Cost.** To replace a second working disk takes a command, however long after the first, and the node is away until then. That includes machines whose local disks are emptied at an orderly shutdown.
A stop writes one key, and takes up to a second longer if the masters have gone first. A start reads one or two more.

**What is left** is a rollout that kills its nodes, or whose nodes cannot tell etcd as they stop, or are of an earlier version. The expected failure kills them, and for that the argument above stands.
Nor does the rule cover wrong folders that are old copies of the node's own.

## A folder in another place

A killed node leaves no word, but the two histories can still differ. A new disk is mounted where the old one was, and the node is started with the same command. A wrong folder comes of another `--dir`,
a missing mount, or another folder of the host under a container's mount.

**Fix.** A node's record has the place of its folder: the absolute path, and on Linux the path within its own file system, by `/proc/self/mountinfo`. A new folder in another place takes the key `swap`, however the node stopped.
So the first node is refilled, and the second waits and says why. A folder that moves with its files is not new. A node whose record says that its disk was failing may have its new one anywhere.

**Tests.** `sim.TestBugKilledNodesOnFoldersElsewhereLoseWrites` kills the nodes at three speeds. Without the fix the table cannot be read after the two slower ones. `accidents.TestBugKilledNodesWithAnotherDirGetPastTheFirst`
has real processes and SIGKILL, and fails without it too. `sim.TestNewDisksInTheSamePlaceAndFoldersThatMoveNeedNoPerson` and `registry.TestOnlyANewFolderElsewhereWaitsAfterAKill` are the opposite cases.
`disk.TestAFolderIsElsewhereUnderAMissingOrWrongMount` has the mounts.

**Cost.** Where each new disk gets a path of its own, as with some provisioners of local volumes, every replacement after the first takes `tern forget-disk`, unless the old disk had reported a failure. The record has one more field.

**What is left** is killed nodes whose wrong folders are in the very place of their own, such as the roots of other disks on the same mount points. That is all that a replaced disk shows, so the argument above stands,
and so does the expected failure. A node is protected from its first start with this version on. Old copies of a node's own folder are still not covered, wherever they are.

**Tried for that, and dropped.** Every new folder took the key `swap`, wherever it was. That is also what a waiting time between two new disks would do, until it ran out. The rollout stopped at its second node, and so did ordinary repairs.
`sim.TestRestartsCrashesAndMistakesThatAreUndoneNeedNoPerson`, `sim.TestTwoStandInsTakeNothingUntilTheyAreRefilled` and three more failed: after a second dead disk, files stayed at two copies beside a node that could have had the third.
The expected failure did not pass either. It cannot while `sim.TestNodesThatWereRefilledOnOtherFoldersAskForThem` does: that requires the same steps to end in an acknowledged write on the three wrong folders.

## The same mistake again

**How it showed.** In a review, a rollout was undone at its first node, and later run again. That node's wrong folder was still there, and its record still knew it. So it was not new, and took no key.
The second node took the key instead, and the two wrong folders acknowledged writes. Once they were thrown away, the tablet could not be read. That held for killed nodes and for stopped ones.

**Fix.** A node that holds `swap` and goes back to the disk that it left notes the other folder in its record, as `Undone`. To start on that one again counts as a start on a new folder.
`sim.TestBugARolloutThatIsRunAgainLosesWrites` fails without it. A change of disks reads one more key. The note is lost if a master of an earlier version declares the node lost.

At first the node freed the key before it registered, and a kill in between lost the note. If it had restarted on the wrong folder, its own then counted as new, and took the key. Either way the wrong one was later admitted without it.
Now the key is freed once the record is written, or by the next start. `sim.TestBugANodeThatIsKilledAsItGoesBackForgetsItsWrongFolder` fails without that.
If the folder that it went back to is found to be an old copy, a kill during that start leaves the key held until `tern forget-disk`.

**The price of a wait, as run.** One node had had a new folder in another place, and nobody had confirmed it. Two more then lost their disks at once, and got new ones elsewhere. Both waited, with the files at one copy,
until `tern forget-disk` had been run twice, as the status asked. Then all was read. A master of 7b6468c has no such command, so there a node waits until the masters are upgraded.

A mount that is hidden by a later one above it is still taken for the folder's own, so that mistake looks like a replaced disk.

## A late end of a swap

**How it showed.** A node that held `swap` went back to its own folder, and asked etcd to free the key. That request was held up until the node had been killed, and admitted on a wrong folder again.
That start found the key its own and wrote nothing, so the late request still freed it. A second node could then start on a wrong folder. It was so in ad33830 too. No loss was run from there.

**Fix.** A start that takes or keeps the key writes it, with its `Run`. A request that is on its way then fails its condition. A run that reads the key afterwards, because it was paused or asks again,
finds a later run there and leaves it. The node's record would not do for that check, since a run is admitted before it registers.

**Tests.** `registry.TestBugALateEndOfASwapLetsASecondNodeOntoAWrongFolder` and `registry.TestBugAnEarlierRunEndsTheSwapOfALaterOne` fail without the fix.

**Cost.** The key has one more field, and each start of its holder makes one more write (not measured). If a start on a wrong folder is admitted and dies while the run before it is still ending the swap,
the key stays held until the next start or `tern forget-disk`. Nodes of earlier versions neither write nor heed the field, and drop it when they note that they wait.
A `tern forget-disk` that is overtaken by that write fails, and has to be run again (`registry.TestAConfirmationAndARestartOvertakeEachOther`).

**Review.** With real processes, the key was kept over restarts of its holder, and freed by its return or by `tern forget-disk`: after two runs of `recover-master --accept-loss`, after a power cut,
and with ad33830 as the node that took it, waited for it or freed it. Each was run once. The late request itself has only been run against the registry.
