# B196: a storage node that ran on was doubted after a slow restart of etcd

## How it showed

The set-up of `TestASpareNodeDoesNotEndTheDoubtOfACopy` failed once, in CI. An outside etcd took 8 s to restart while one storage node
of three was off. Another had run all along, but its failure domain was said to have been down, so the cluster waited for the first.

With etcd kept away for 8 s on purpose, that set-up failed 5 times in 48 on real processes.

## Cause

A storage node gives up its lease when etcd has been away, and a master may propose a timeline before the node has its next. The node then
counts only if it was in touch. That meant that it had seen the very last publication of the time, or had checked within the last 5 s.
A node checks once a second, so it has often missed the last publication. And the 5 s included the time for which etcd was away.

## Fix

What matters is how long the timeline went on after the node's last check. The published run count gives that, and the check already
read its key. A node that is less than a lease behind it is in touch, just as one whose lease had yet to run out.
In a new cluster a node may join before the first publication, so it watches for that one.

To make the set-up wait for a second after the founding would have hidden the bug: it needs no new cluster.

## Test

`TestANodeThatRanOnIsInTouchHoweverLongEtcdWasAway`, which fails without the fix. The trial on real processes then passed 48 times in 48.
`TestANodeThatIsOnlyBetweenTwoLeasesMakesAMajority` still shows that a paused node is doubted.

## Cost

One small JSON value is decoded in each check.
