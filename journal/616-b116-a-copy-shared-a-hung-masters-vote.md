# B116: A copy of a hung master's folder shared its vote

## How it showed

It was found in the review of [B68](568-b68-a-restarted-master-gave-up-its-vote.md), with three members of etcd in one process. One hung, and a copy of its folder was started at its address.
The first woke after an election, and helped the leader commit a write. The copy and the third member then elected a leader that lacked that write.

## Cause

The fix of B68 caused it. A master that returns used to have its old identity removed, which also shut out the process that hung. Now it kept the identity, and only asked
whether anything answered at its own address.

## Fix

A member notes where its data began, in `etcd/place`. That is the digest of machine and folder by which a copy of a cluster is told (B11). It keeps its vote only there.

The digest cannot tell a machine that was cloned whole, with its ID and the addresses of its network cards. And a copy that starts while the others have no quorum keeps the identity, as it always has.

## Test

`etcd.TestBugACopyOfAHungMemberSharesItsVote`. Without the fix it lost the write three times of three.

## Cost

One more file. A master whose folder was moved, or written by an earlier version, rejoins once, and has no vote for about a second.

## Second review

No key was lost when a lone member's place changed, or when all three changed at once and were then restarted in turn. A new network card is such a change: that master rejoins once. A real reboot was not tried.
Both limits above lose a committed write, three times of three. They are expected failures: `etcd.TestBugAnExactCloneOfAHungMemberSharesItsVote` and `etcd.TestBugACopyThatFindsNoQuorumSharesAHungMembersVote`.
No fix was tried. To avoid them, make sure that a master is off for good before you start a copy of it.
