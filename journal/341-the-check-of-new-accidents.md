# The check of new accidents

Somebody who wrote none of the fixes in [310](310-timelines.md) to [333](333-a-log-in-doubt-that-nobody-needs.md) read them for holes, and played new accidents
on real processes, from 19:40 to 20:46 UTC on 1 January 2027. The first build was 0a783fa. Others made the fixes meanwhile, and each was attacked in its turn.

The rig was `test/accidents`. Where an accident says *under load*, three writers used one Go client throughout, read acknowledged rows back at random, and every acknowledged row was
checked at the end. Clocks were shifted by a build with `-overlay`. The machine was busy, with a load average of 40 to 500 on 32 cores.

Not tried: real power cuts (a kill keeps unsynced writes), separate machines, partitions, a virtual machine resumed with its memory, and Bigtable clients.

## What failed

A test in the last column is in `test/accidents`, and fails on the code before its fix. The other accidents were played again by hand.

### Lost writes or files

| accident | what happened | now |
| --- | --- | --- |
| A copy of the cluster takes a dead server's address, under load | The copy acknowledged 1,332 of the original's writes. | Fixed. |
| The same, with the original's master restarted or silent for 2 s | The first fix missed it: about 3,700 writes. | Fixed. `TestCopyTakesAServersAddress` |
| A copy takes the master's etcd address, under load | A fix had made running servers join it: about 2,000 writes. | That fix was taken back. |
| Two stores start with the `--etcd` of a copy that has been recovered | They joined it, lost their files, and then refused their own master. | Fixed. `TestStoresJoinARecoveredCopy` |
| An outside etcd is restored, and its revision rises | 18 of 24 files were deleted. | Fixed. `TestOutsideEtcdRestoredWithAHigherRevision` |
| An old copy is written over a store's folder, a second store is behind, the third boots late | 10 rows were lost. | Fixed. `TestOldCopyWrittenOverAStore` |
| The right etcd folder is put beside the checkpoint of a wrong start, and recovered | The command deleted the right one. | Fixed. `TestRecoveryAfterAStartFromAnOldFolder` |
| `confirm-time` with the time of the one wrong clock of three | Every cell under an age rule expired. | Fixed. `clustertime.TestAPersonCannotConfirmTheOneClockThatIsWrong` |
| A one-machine cluster gains two servers that are a year ahead, for 5 s | The same. | Fixed. |
| The cluster is off for a year, and all clocks are right | Cells of the first 30 s expired. | Fixed: such writes wait. On one machine, or under running servers, [their cells are kept](402-cells-written-during-a-leap.md). |
| After a power cut, all three stores lack their log files | The logs were sealed as empty. | Fixed: the log is in doubt until the files are back. |

### Wrong answers

| accident | what happened | now |
| --- | --- | --- |
| The machine with the only master and three stores of five is restored, and the other two run | It outvoted them: "no table". | Fixed. `TestMachineWithMostStoresOld` |
| The master is old, and a store with an empty folder votes; or all stores are unmounted | "No table". That store then refused the right master. | Fixed. `TestMachineOldAndStoreEmpty` |
| The master's folder is from before any store, or from when all were lost | It was confirmed by silence: "no table". | Fixed. `TestLoneMasterOlderThanItsStores` |
| The master's folder from before an upgrade boots first | The same. | Fixed. |
| The master is old, and `forget-store` is run on all stores | The same. | Fixed. |
| A folder on which `--accept-loss` was run boots much later | It overruled the stores. | Fixed: the order lapses. |
| A lone master hangs, is replaced by a copy of its disk, and wakes | The stores obeyed its fence. It tells new clients "no table". | Fixed: [390](390-a-master-that-was-replaced.md). `TestLoneMasterWakesAfterItWasReplaced` |
| One master hangs during the vote, and the other two restart | A fix had them reuse a Raft term. In 3 runs of 6 the members' data differed, and nothing said so. | A rollback now keeps the term and the vote, and the third master starts again: [313](313-a-rollback-keeps-the-term.md). |

### Stops and crashes

| accident | what happened | now |
| --- | --- | --- |
| The machine with two stores of four stays off after a power cut | The masters waited for a person. | Fixed. `TestMachineWithHalfTheStoresStaysOff` |
| A master dies while it joins, and another is restarted | That one removed itself, and hung in silence. | Fixed. `TestMasterDiesWhileItJoins` |
| An old master knows the leader by an earlier member ID | It never caught up. | Fixed. `TestOldMasterKnowsOnlyOldMemberIDs` |
| An old master leads, and the good one answers it | Raft panicked. | Fixed: [391](391-masters-that-crash-each-other.md). `etcd.TestAnOldLeaderSurvivesAMemberWithALongerLog` |
| The same after a second power cut | Two masters panicked in turn for good, in 1 run of 6. | Fixed. |
| A drop of rows after any `recover-master` | Every drop was refused. | Fixed. |
| `--accept-loss` on a folder that lacks a server | Its tablets were never served, and `tern status` said that all were. | Fixed. `TestAcceptedLossOfAServersRecord` |
| `--accept-loss` on a folder older than a restart of the catalog's server | No table could be read or created. | [Fixed](401-storage-nodes-save-the-masters-records.md). `TestRecoveryFromLastNightsFolder` |
| `--accept-loss`, or a second recovery, with a bucket | The master refused the bucket. | Fixed. `TestRecoveryFromAnOldFolderWithABucket` |
| A store is off during one recovery, and alone votes on the next | The other stores stayed out. | Fixed. `TestAStoreMissesARecovery` |
| A recovered folder is abandoned, and boots with the other two masters | It told them that they had been removed, and all three kept exiting. | Fixed. `TestAbandonedRecoveryBootsWithTheOthers` |
| A store is drained before `confirm-recovery` | The drain waited, and did not say why. | Fixed. `TestDrainBeforeARecoveryIsConfirmed` |
| Halfway through an upgrade the one new store dies, and the master restarts | It waited for that store. | Fixed. |
| All disks but one store's are restored, and then that one | The masters waited for good. | Fixed. |
| All disks are restored, or a cluster founded by mistake is removed, and a server keeps running | It waited for good, with wrong advice. | It now asks to be restarted. |
| A store of a copy strays to the original, whose master restarts | It refused the timeline, under the name of a sound store. | The message now has its address. |
| A master with a full disk is restarted | etcd panicked at each start, until there was room. | Fixed: it waits for room. `TestMasterRestartsOnAFullDisk` |
| One master's etcd folder is copied into another's | It ran under the other's member ID, and `tern status` was wrong. | Fixed: it catches up first. `TestMasterWithACopyOfAnothersEtcd` |

Two documents were untrue besides. `tern init` could succeed on a stray master while the stores ran, and with TLS a waiting master told the holder of a token nothing.
Both are fixed: `TestInitOnAStrayMaster`, `e2e.TestAWaitingMasterTellsTheHolderOfATokenWhy`.

## What held

- **Masters.** One old and one behind, with all three booting within 1.2 s, under load. Two machines of three restored while the third runs. Two of five wiped or restarted together, eight times.
  Masters that trade addresses. Three shrunk to one, and then all booting. One restored to when it was alone. An old master beside stores that have been retired. Over 100 restarts in a row.
  A disk that is read-only, or whose syncs hang while another master restarts. A lone master's full disk.
- **Damaged masters.** A lone master with an old database, an old log, no database, no log, no label, or an old copy written over it. One of three with flipped, zeroed or cut files, again and again under load.
- **`tern init`** killed with all masters, run twice at once, run on two empty masters of three, and run with every disk unmounted. `tern up` without its master's folder, two stores' or its layout.
- **`recover-master`** killed 25 times, run on all three folders, beside a running quorum, on a running master's folder and on a store's. Undone with its own copy. The other two masters coming back, in three orders.
  A wrong folder and then the right one, under load. Nodes frozen throughout. A full cluster. A snapshot taken just after it. Turning TLS on with it. 23 other commands before and after `confirm-recovery`.
- **The documented gap,** with one machine old, one behind and the third late. It answered from the old history, as documented, and choosing the third brought every row back.
- **Stores.** `forget-store` on three of six that return. `accept-loss` at four wrong times. Two and three unmounted for longer than `--lost-after`. All replaced under new names, and then found. Traded addresses.
  Frozen through three votes, or through two timelines. Out of inodes. Syncs that hang during a vote. One without its logs, or with another's files. With all three old, or all logs deleted under them, or all counts gone,
  the log was in doubt, and no answer was wrong.
- **A copy of the cluster** beside the original, under load, also with the same bucket. A bucket that looks empty, or hangs at boot.
- **An outside etcd** restored as it is, with Tern running and with it off.
- **Upgrades** from 54a231f: power cuts with three mixes of versions, going back and forward again, and the old program on an empty or old master's folder beside new stores.
- **Clocks.** Three that disagree after a power cut. One wrong and one machine off. Ten years ahead for 20 s, three times. A wrong one through a recovery. A lone machine that wakes 100 days later. 1970 confirmed, and then set right.
  Two cases went as [time.md](../docs/operating/time.md) says. Two of three clocks a year ahead for over 30 s, across a change of leader, expired the cells. With most machines booting in 1970, writes under an age rule now wait for a person.
- **Late drops of rows,** with the leader or a server frozen. **Garbage at every port,** also of nodes that wait.
- **Random sequences under load,** of about 140 s each. Twelve had old or wiped masters, and kills at random moments of a start: one found the old member ID above.
  Eight more mixed stores' accidents, recoveries, splits, drains and backups, and all passed.
