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
