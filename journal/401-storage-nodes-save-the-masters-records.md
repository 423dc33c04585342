# Three storage nodes save the masters' records

## Problem
[The check of new accidents](341-the-check-of-new-accidents.md) left three faults in `recover-master --accept-loss`. Each test failed before this change.

| what happened | cause | test in `accidents` |
| --- | --- | --- |
| Last night's folder gave no readable table, though every file was there. | It named a log of the catalog that had been deleted. Nothing else says where the catalog is. | `TestRecoveryFromLastNightsFolder` |
| The master refused its own bucket. | The folder's mark was behind the bucket's. | `TestRecoveryFromAnOldFolderWithABucket` |
| Two recoveries got the same generation, and two storage nodes of three stayed out. | One vote was enough, and that node had missed the first. | `TestAStoreMissesARecovery` |

## Options
On paper, for the first:
- **Rebuild the catalog from the files,** as LevelDB's repair does. A file does not say which of its rows have been dropped, nor a table's name and rules.
- **Keep only the catalog's root on the storage nodes.** The root names a log, whose segments are listed in etcd, on volumes that are listed in etcd. And the catalog
  then has tables that the folder lacks, and lacks some that it has. So nearly every key is needed, all from one moment.
- **Have the leader send all keys to storage nodes.** That needs two new calls, and the recovering master would have to call nodes at the addresses in its old folder.
- **Have three storage nodes read all keys, and hand them back through etcd when they vote.** They already follow etcd, and find the master by themselves.

For the second, taking over the bucket at `confirm-recovery` would let a recovered copy of the cluster delete the original's files.
For the third, a generation from the clock does not fit: an ID has 24 bits for it.

## Choice
The last option. The nodes of volume 1 do it, because those are in three failure domains and are replaced when lost, with no new mechanism.
The mark is one of the keys, so the second fault went with the first. The records are restored before the timeline is confirmed, when no node acts on them.

An accepted loss now needs most failure domains, like every other vote. Two majorities share a node, which has seen the last generation.
A person who has lost most domains says so with `tern forget-store`.

## How late the copy is
A node saves at most four times a second. We built two ways to get what it saves, and destroyed the only master under a load that began six log segments a second.
Each run had about 1,000 acknowledged writes, and then recovered an old folder.

| | only the master dies: runs that lost writes | all lose power |
| --- | --- | --- |
| Read all keys before each save (8c8eb74). | 5 of 8, up to 208 writes | 4 of 8, up to 10 writes |
| Follow them in memory with a watch. Chosen. | 0 of 8 | 5 of 8, up to 6 writes, and one more did not serve |

The first cannot read the last change once the master is dead, and the servers go on writing to a segment that it has never heard of.

A copy that lags also lists segments that have been trimmed. With a lag of 0.4 to 3.2 s, forced by hand, at least 4 runs of 8 left tablets unserved, as a seal or a replay waited for those files.
After an accepted loss the master now passes over the first segments of a log if two intact disks lack them, and 8 of 8 served. `accidents.TestRecoveryFromACopyThatLags`

To lose nothing in a power cut too, every log roll would have to wait for three more disks. That is too much for the case in which every master's disk is also destroyed.

## Wrong guesses
- That the highest revision is the best copy. An independent check replaced a master that hung together with a storage node. Both woke, and that node went on saving the old master's
  records, whose revision kept rising. A recovery of the right folder then took that copy, and lost a table. A copy now has its timelines, and is used only if they include the
  folder's last change. Among those that do, most failure domains decide. The same rule lets a better folder undo a recovery, for which we had had a rule of its own.
  `accidents.TestRecoveryPassesOverTheCopyOfAReplacedMaster`
- That a folder's age is its revision. Each refused start raises that, and so does a restore that stops halfway. We take the last change to a key that matters, and note it before a restore begins.

## Later details, as of cluster version 7

Three storage nodes save a copy of the masters' records after each change, usually within a quarter of a second, even if the masters have died meanwhile. The master takes the latest copy that
continues its folder, so even last month's folder brings back every table, backup, token and acknowledged write. `tern status` says whose copy it took, and how late that is.

- **What neither the folder nor the copy knows of is lost.** Even if the storage nodes lost power together with the masters, that is normally nothing that was acknowledged. The master finds a log's later segments
  on the storage nodes. Copies in two failure domains must have a command's change, a change to the catalog's own tablets, or a new server's log, before it is acknowledged, and no file is deleted that they still name.
  Other nodes save a copy if the three are down, failing or slow. If none can, the change waits, or fails with an unknown outcome. The exception is the commands that work while most storage nodes are down, at such a time.
  While two of the three cannot save a copy no file is deleted, so the disks fill, and `tern status` says why. Nodes that are declared lost are not waited for.
  If a later segment that had acknowledged writes is damaged from its start in all copies, its log is in doubt until `tern accept-loss`.
  No log is sealed while two members of a volume are away and not yet declared lost, since they may have its last segment. `tern check` lists any file that is missing.
- **Have all storage nodes running.** Most failure domains must vote, as after any restart, and so must two of the three nodes with the copy. If a voter has seen a later change than any copy has, all nodes must vote, or be given up. The master
  then waits until no vote has come for 3 s. If you give those three up with `tern forget-store`, it has only its folder, and `tern status` says so.
  Should they return before `tern confirm-recovery`, stop the master, and begin again from the same old records. What was written in between is then lost.
  A node that was off refuses the result if it knows of a later change, and you must then give the command again.
- **Where histories differ, your folder decides.** A copy that lacks something which the folder has is not used, and what only that copy knows of is lost. A last change that was never acknowledged, and that the other masters went on without, does not count. If two copies continue
  the folder in different ways, as when a node has followed a master that was replaced, the master takes the one that most failure domains have followed.
- **Tokens are revoked** if the records are old and fewer than two of those three nodes have voted, or only two have and another node has a later stamp than their copy, since a revocation may have been lost. `tern status` says so. Make new ones with `--certs`.
- Until `tern confirm-recovery`, each node keeps its last copy from before every attempt, as `records.json.gz.generation-N`, and offers that too.
- Native clients that were connected to the lost timeline must connect again.

With a bucket, the copy also has the cluster's latest mark. If there is no copy, or all machines lost power just as the masters left a mark, the master
refuses the bucket, as it would in a copy of the cluster. Delete the object that the message names.
