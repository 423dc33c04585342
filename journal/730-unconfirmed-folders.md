# A folder that may have forgotten something has no authority until it is confirmed

## Problem

[B3](bugs/503-b3-stand-in-disks.md), [B33](bugs/533-b33-a-client-followed-a-copy.md) and [B44](bugs/544-b44-most-domains-know-no-better.md) had each been narrowed several times, by guessing from how a node had stopped,
where its folder was, and on what kind of file system. None was ended. All three have one cause: a folder that is empty, outdated or a copy had the say of the one that it replaced.
That say has three parts: to acknowledge data, to vouch for a timeline, and to vote on a new one.

## Options

**One unconfirmed folder in the cluster; a second waits unregistered.** This was the key `swap`, taken by every new folder. A prototype lost nothing in a rollout of killed nodes at three speeds.
But three local disks were then replaced in turn, seven minutes apart: it stopped at the third, and lost the table at the fourth, since a node that waits is not refilled. 82e4e8d6 lost nothing there.
With nine nodes, two that were replaced together stayed out, and the status named only one. Its holder did not vouch, so stopping one other node broke `ListTables`, and a restart of the holder gave it back its say.

**Suspend a volume at its second unconfirmed folder.** It needs no change to the log, but stops a cluster of three at its second replaced disk. Not built.

**Leave the second out of new files and segments, and fill it by repair.** Built first. Open segments then never had a third copy, so `tern check --wait` never passed, and that is what should come before `tern forget-disk`.
Such a segment also has no witness, so its end is more often in doubt.

**Send to all three, and count unconfirmed folders as one copy.** Chosen.

**For vouching,** a new folder could be silent until a person confirms it, which makes one forgotten command an outage at the next restart of another node. Or it can catch up, as a replica recovers in Viewstamped Replication. Chosen.

**For spare nodes,** a copy could go on waiting for a lost domain after a spare had replaced it. That leaves a replaced master free to collect two spares with no copy involved. Instead no volume gains a member unless half the domains vouch.

**For a domain that was down when the masters stopped,** the plain rule would also make an orderly shutdown, and any power cut beside an outside etcd, wait for every machine: no lease holds then. So a domain has lapsed only if another still ran.

## Choice

- A node's record names its last confirmed folder. `PutStore` derives that from the stored record, in the transaction that replaces it, so no late request and no restart can change it.
- **Data.** Every acknowledgement includes a confirmed folder (`files.Weight`). Three unconfirmed members suspend a volume, and its logs are not sealed. Members that are all back on confirmed folders refill each other.
  A segment records which holders were unconfirmed, and a seal counts two of those that have gone back as one loss.
- **Vouching.** A new folder is `Behind`, and takes no log and vouches for nothing, until nodes in half of the domains have vouched after its start. Copies catch up in the same way, in milliseconds, where it took 15 s.
- **Votes.** A copy, an unconfirmed folder, a folder with no time of birth from an earlier version, and a domain that had lapsed count only if every domain agrees.
- **Copies** are told by the time of birth and by the disks' WWIDs or serial numbers. A master's label records both of its own file. If most failure domains and some master are copies, the timeline waits for `tern confirm-recovery`.
  `tern up` passes `--confirm-copy`, since its user names the one folder that is the whole cluster.
- `--replaceable-disks` confirms a folder once it is refilled. It is off by default, because it gives up the protection against a rollout onto wrong folders.

Gone are the keys `swap` and `stopped/`, the note of an orderly stop, `Place`, `Lasting`, `Undone`, and the refusal of folders in memory.

The cost is one command for each replaced disk, and these waits: a new folder beside a node that is down, in a cluster of three; a restart of the masters with one domain off and another in doubt;
and spare nodes while most domains are away. With two unconfirmed folders in a volume, each write and read waits for the third node. Speed was not measured.

**What is left** is two pairs of executions that no system can tell apart.

- *B44.* Machine A fails, power is cut within a lease, and C never returns. Or B and C go on, B's disks and the masters' are rolled back in place to that moment, and C is off. A and B are the same in both, and must serve in the first.
  The same holds if all three had stopped in order at that moment, and A missed the next start.
- *B33.* A cluster loses power and boots. Or it goes on, stops, and images of its disks from that moment boot with the same serial numbers. Every node and a new client see the same.

## Wrong guesses

- That an unconfirmed folder could simply be left out of writes: see above.
- That the seal needed no change. After the third copy went to the second unconfirmed folder too, six of eight rollouts ended with a log in doubt, since two holders had gone back.
- That a refill covers all that was acknowledged. Six disks were replaced in turn, and a write was lost: with three unconfirmed members the log could not roll, and only closed segments were repaired.
  The open segments of a suspended volume are now copied too (`sim.TestDisksThatAreReplacedUnattendedLoseNothing`, `TestAnOpenSegmentOutlivesTheDisksThatItWasWrittenTo`).
- That one vote from an original shows a cluster to be no copy. That machine may have failed as the other two were copied, and those went on without it
  (`accidents.TestCopiesOfTheMastersAndOfMostDomainsServeOnlyOnceConfirmed`).
- That a node without a lease is down. After a restart of an outside etcd, a running node was caught between two leases, and the masters waited for a dead one.
  A node that has run on, and has the last tick or was in touch within 5 s, now counts (`sim.TestANodeThatIsOnlyBetweenTwoLeasesMakesAMajority`).
- That copied storage folders under the same masters needed nobody already. Running servers exited with 3, since the history called the cluster a copy.

## Tests that were replaced

| gone | replaced by |
| --- | --- |
| `sim.TestBugNodesThatWereRefilledOnOtherFoldersLoseEarlierWrites` (an expected failure), `TestBugARolloutToOtherFoldersLosesWrites`, `TestBugKilledNodesOnFoldersElsewhereLoseWrites` | `sim.TestARolloutToWrongFoldersLosesNothing`, killed and stopped, at four speeds |
| `sim.TestBugARolloutThatIsRunAgainLosesWrites`, `TestBugANodeThatIsKilledAsItGoesBackForgetsItsWrongFolder` | `sim.TestTwoWrongFoldersAcknowledgeNothingAlone` |
| `sim.TestNewDisksInTheSamePlaceAndFoldersThatMoveNeedNoPerson` | `sim.TestDisksThatAreReplacedUnattendedLoseNothing`, `accidents.TestTheSameFoldersAtNewAddressesNeedNobody` |
| `registry.TestBugALateEndOfASwapLetsASecondNodeOntoAWrongFolder`, `TestBugAnEarlierRunEndsTheSwapOfALaterOne`, `TestAConfirmationAndARestartOvertakeEachOther` | `registry.TestNoLateRequestConfirmsAWrongFolder`, `TestAFolderIsUnconfirmedUntilItsNodeGoesBackOrItIsConfirmed` |
| `registry.TestOnlyANewFolderElsewhereWaitsAfterAKill`, `disk.TestAFolderIsElsewhereUnderAMissingOrWrongMount` | none: where a folder is no longer matters |
| `accidents.TestBugAFolderThatGoesWithItsContainerReplacesADisk`, `TestBugARolloutToOtherFoldersGetsPastItsFirstNode`, `TestBugKilledNodesWithAnotherDirGetPastTheFirst` | `accidents.TestARolloutToWrongFoldersLosesNothing`, which destroys the wrong folders under load |
| `accidents.TestBugANewClientFollowsACopyAtTheSameAddresses` (an expected failure) | `accidents.TestACopyAtTheSameAddressesServesOnlyOnceConfirmed`, and for the limit `TestImagesOfAllDisksServeAsAfterARestart` |

These keep their names and their checks of data, with other steps:

- `sim.TestTwoStandInsTakeNothingUntilTheyAreRefilled` and `TestNodesThatWereRefilledOnOtherFoldersAskForThem` run with replaceable disks, since they need a refill to confirm a folder.
- `sim.TestThreeStandInsWaitUntilAPersonGivesADiskUp` confirms all three folders. `TestOneStandInStopsNoWrite` allows the status to ask for the confirmation.
- `sim.TestDisksAreReplacedInTurnAtAPersonsWord` confirms each disk after its refill. `TestRestartsCrashesAndMistakesThatAreUndoneNeedNoPerson` undoes every mistake, on every node.
- `sim.TestALogThatATabletNeedsStaysInDoubt` runs with replaceable disks, since it reads the catalog beside two empty folders.
  `TestALogThatLeftANodeOutIsNotEndedOnOneRestartedDisk` excuses the absent node from the masters' vote, which would otherwise wait first.
- `accidents.TestNodesThatSleptThroughAnUpgradeFrom54a231f` and `…From7b6468c` first see the masters wait for the storage node that sleeps, and forget it.
- The copies of whole clusters in `accidents` that are meant to serve are confirmed.
- `accidents.TestBugMostDomainsKnowNoBetterAfterADiskIsPutBack` and `TestBugAnEmptyFolderEndsTheDoubtOfACopy` were expected failures, and pass.
