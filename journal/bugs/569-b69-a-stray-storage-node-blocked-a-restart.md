# B69: A stray storage node blocked the masters' next restart

## How it showed

A storage node hung with the only master, which was replaced. It woke, followed the old master for a while, and was later pointed at the new one. It stayed out, and the cluster served.
At the new master's next restart it objected, and nothing served.

## Cause

One objection refuses a timeline, even one that an earlier, confirmed timeline has already gone on without.

## Fix

A node that objects too late holds back deletes, as before, and records its position under `passed-over/`. In a later vote on records that have that key, it abstains.
Records from before that lack the key, so it still refuses those. 
A node that has never reached the masters before their restart abstains too, if a later timeline than its own has been confirmed and has ended, and the records have its last stamp (`History.WentOnWithout`).
It then objects late, and so holds back deletes.

## Test

`accidents.TestBugStrayStoreBlocksTheNextRestart`, `TestBugStrayStoreThatComesWithTheRestartBlocksIt` and `timeline.TestWentOnWithout`.

## Cost

A new key in etcd, which earlier versions ignore. Each restart waits 3 s for the node that abstains.

## Second review

What is left is a node with a stamp that the records lack: the expected failure `accidents.TestBugStrayStoreWithALostStampBlocksTheRestart`. That node could abstain too.
But the third machine of [B44](544-b44-most-domains-know-no-better.md) looks the same, and its objection then ends wrong answers. So the cluster still waits.

`WentOnWithout` was read by a third reviewer, who found nothing.

A fourth ran it on real processes. The master and a second storage node went back to older folders while the third node was off, so the stray node's vote would have decided.
No answer was wrong, whether or not it had been passed over before, or once the third node returned. With the newest folders back, every row was served.
Five power cuts, each 0.3 to 4 s into a restart in which the stray node took part, stopped nothing either. Each case was run once.

## Why the rest has no fix

Take a node N with a stamp S of the timeline T, and records that end T before S and have since confirmed another timeline without N. Two histories lead there.

1. The master, a server and N hung, and a copy replaced the master. They woke, the server rolled its log, and N took S. No second node did, so nothing was acknowledged.
2. The server rolled its log first, and N and one other node took S. Writes were acknowledged on those two. N was switched off, and the master and the other node were put back to snapshots of their whole disks from before S.

N got the same calls in both. In the first, the server may also have appended the same records to it, and neither N nor the records can show that the other node never had them.
The masters and the other nodes have the same disks in both, and only clocks could show the order of the events (rule 2). In the first the restart should go on. In the second it would go on denying acknowledged writes, which only N has.
So the restart waits, names the node, and a person decides.

A later reader tried letting the restart go on, since the cluster was already serving without N. In the second history that prolongs wrong answers which the wait ends, so the verdict stands.
