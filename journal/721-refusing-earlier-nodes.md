# 721: How earlier nodes are refused, and what somebody who rolls is told

## Problem

[720](720-no-node-of-an-earlier-version.md) deleted what made old nodes safe, so none may take part. A check at a node's start is not enough: a frozen
one never starts again, and 54a231f reads the cluster's version only once. And the manual of those versions says to restart one node at a time.

## Options

| where | chosen | not chosen |
| --- | --- | --- |
| Calls | The frame's version byte becomes 2. An old caller gets a goodbye in a frame of version 1, with a final error. A new caller takes an old node for unreachable. | A greeting: a round trip, and old nodes would answer it with "no such method" and go on. Serving old clients: the clock's and the tables' messages change under them. |
| etcd's peer port | Raft and our own pages move under `/tern/3`, by rafthttp's exported prefixes. The old paths answer 503, since old members take 404 for consent and 403 or 410 for their removal. | Refusing requests by a header: Raft also flows over the streams that we open to the old member. `CutPeer`: that was `absent.go`. |
| etcd's client port | A lease is granted or renewed only with the header `tern-caller`. | Refusing every call without it: `etcdctl` would stop working. Nothing: see the wrong guesses. |
| An outside etcd | The leader's key is renamed `elected`, and the write that raises the version takes `leader` for good. That ends an old leader's term, and no old master begins another. | A new prefix for all keys: IDs and stamps are revisions, which a copy would change. |
| Folders | The label's format becomes 2, which all three old programs refuse, before anything else is written. | Relying on the cluster's version: an old master opens etcd before it reads that. |
| The bucket's mark | It stays at format 1. An old clone is stopped already by a mark that it does not know. | Format 2: an original of 82e4e8d6 could no longer read the mark of a clone on which the upgrade is tried out, and so could not object. |

## Choice

For the person, a master with a label of format 1 first reads its etcd database without starting etcd, and calls the nodes that held leases, and its peers.
While one answers as an old program does, it logs the right steps, closes its ports for 2 s, and tries again. It waits and does not exit, so that a restart of all
machines at once, or a roll that ignores every message, ends as an upgrade. It closes its ports because old clients take "rebuild" as final, and would fail while their own cluster runs.
A master whose peer address has changed skips the recorded nodes: it is a copy, and they are the original's.
A storage node waits until the cluster has version 3. None of this is needed for safety.

One step needs a person. 54a231f and 7b6468c noted no places, so their folders in place and a snapshot of them on other machines are the same bytes. In the first case the bucket's garbage
may go, and in the second it is the original's data. The cluster serves, and deletes nothing there until `confirm-recovery --claim-bucket`.
A server that ran through the masters' upgrade used to prove the first case. None can now, so `claimAfterUpgrade` is gone.

| test | replaced by |
| --- | --- |
| `TestUpgradeAllAtOnce` | `TestUpgradeAfterACrashOf…`, for each of the three commits, which also compares every cell, copies a backup in, and tries the old program on the new cluster and its folders |
| `TestUpgradeTernUp` | `TestUpgradeOfTernUpFrom…` |
| `TestUpgradeOfACopyDeletesNothingFromTheBucket` | `TestUpgradeWithABucketFrom…`, which also checks that the garbage stays |
| `TestUpgradeEndsWithTheLastNode`, `TestUpgradeWhileAnOldServerIsPaused` (720) | `TestTheNextVersionRollsIn`, which builds this program with `Latest + 1` and rolls it in under load |
| the other mixed tests (720) | `TestTheOldRollingStepsFrom…`, `TestNodesThatSleptThroughAnUpgradeFrom…`, `TestAnUpgradeWithAnOutsideEtcdFrom…` |

Each refusal was taken out once. With Raft on its old paths, `TestNodesThatSleptThroughAnUpgradeFrom82e4e8d6` found a quorum of two versions.
With the leader's old key, a frozen master of 54a231f led again in `TestAnUpgradeWithAnOutsideEtcdFrom54a231f`. Those of the two later commits did not, since they read the version each second.

## Wrong guesses

That the database's leased records are enough to find the old nodes. After an orderly stop it has none, and a machine that boots with the new
program beside two with the old one would have relabelled its folder. So the master asks its peers too (`TestAMasterAmongEarlierPeersLeavesItsFolderAlone`).

That the calls and the peer port are all that an old node can reach. With one master, a server and a storage node of 54a231f woke and registered again. They got no data, but the server
was fenced and came back every 24 s, and a drop of a table waited for it in vain. The test with three masters had hidden that, since the sleepers hung on the old member.
An outside etcd still lets them in. The status then names both.
