# The check of unconfirmed folders

A reader who wrote none of [730](730-unconfirmed-folders.md), [659](bugs/659-b159-a-copy-in-two-passes.md) or [660](bugs/660-b160-healthy-while-refusing.md) tried to break them: by reading, in the simulation, and on real processes.

## What broke

| what happened | fix | test |
| --- | --- | --- |
| A record reached two wrong folders while the third node was down, and its server died. The seal ended the log after it, on those two alone. Once the nodes had gone back, no replay could finish (B3). | A seal's two copies include a confirmed folder, as a write's do. | `sim.TestALogIsNotEndedOnUnconfirmedFoldersAlone` |
| While a seal waited, three disks were replaced in turn. Each counted as refilled without the open segment, and an acknowledged write was lost, also with `--replaceable-disks` (B3). | A new disk also gets the open segments of dead writers. | `sim.TestAnOpenSegmentThatAwaitsItsSealIsRefilled` |
| A master hung and was replaced while two nodes were on wrong folders. They went back, it woke, and their own folders vouched for it: a table that existed was denied (B44). | If half of the domains have an unconfirmed folder, a node that goes back proposes a timeline first. | `accidents.TestFoldersThatNodesGoBackToDoNotVouchForAReplacedMaster` |
| A node that had been down for a minute made a majority, if the others had been stopped in order. That is just when disks are snapshotted. By reading, it also did if it took a lease in a restored outside etcd before a master started (B44). | The leader records such a node as `Outlasted`, and only a leader clears that. | `sim.TestADomainThatWasDownBeforeAnOrderlyStopMakesNoMajority`, `TestANodeThatWasDownMakesNoMajorityUntilALeaderHasSeenIt` |
| By reading: copies in two of four domains, or beside a dead original in each of two, did not count as a copy of the cluster, though their originals could have gone on (B33). | A copy in half of the domains is enough. | `timeline.TestCopiesOfFoldersCountOnlyIfEveryDomainAgrees` |
| With two outdated folders `tern up` was silent for two minutes, and then said that a server was not healthy. | It says every 10 s what needs a person, and where the masters are. | `e2e.TestUpSaysWhatItsStartWaitsFor` |
| By reading: `tern safe-to-stop` never passed for one of two masters beside an outside etcd. | The status says that etcd is an outside one. | `cli.TestANodeIsSafeToStopOnlyIfTheOthersCanDoWithoutIt` |

For the third, a returning folder could instead have stayed `Behind` until every domain ran. That needs a wait of 15 s for restored leases, where a vote takes milliseconds.
The cost is that two nodes which go back wait for the third domain, or for `tern forget-store`.

A first draft of the fourth also marked a node that only lacked a lease, and failed `sim.TestANodeThatIsOnlyBetweenTwoLeasesMakesAMajority`. The leader now calls the node first.
`accidents.TestARolloutToWrongFoldersLosesNothing` timed out once in a restore, at a load of 700 on 32 cores, where a backup had taken 23 s before any fault. It passed at a load of 580.

The third's test first passed only while the woken master's lease still held. A master that had served neither named the nodes that a vote waited for, nor took `tern forget-store`. Now it does both.

One test changed. In `sim.TestALogThatLeftANodeOutRecoversWithoutAPerson`, the case of an orderly stop required the majority that the fourth fix refuses.
It now excuses the absent node from the masters' vote, as its neighbour does. The node is not declared lost, and the log must still recover by itself.

## What held

Under `tern up`, with a write and a scan after each step, none of these needed a person to serve:

- one storage folder wiped while the cluster was stopped, and a copy of the whole folder;
- old copies of two masters' folders and of one storage node's, in turn, each started by its `argv`; then a second storage folder wiped, and a restart;
- folders of 54a231f, 7b6468c and 82e4e8d6 in which that version had refilled a wiped node, and copies of those.

Only read, with no fault found: drains, moves and the deletion of strays beside unconfirmed folders; spare nodes; trims; the count of a folder copied in two passes;
and the replaced tests, which check data as strictly as before. No device's serial number was changed.

## The two limits

Both arguments stand now: the disks that start are the same in both executions. B44's had covered too much, since an orderly stop hid that a domain had been down for long.
It remains for a domain that failed within about 10 s of the snapshot.
In both, the masters' folders may also be plain copies, since a master that has been moved looks the same.

One new folder beside a node that is down stops a cluster of three, though it is the first in its volumes. The two that run look the same as a replaced master's last followers, so that wait stays.
