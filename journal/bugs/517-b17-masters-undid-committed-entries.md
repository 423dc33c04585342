# B17: A master undid entries that Raft had committed

## How it showed

One master was off. A second restarted, proposed a timeline together with the third, and was killed before the vote had ended. It then
went on with the first. The third stayed behind for good, while it voted and reported itself healthy. The next restart of a follower
stopped all three masters, and no further restart helped. No disk was old or lost.

## Cause

`undoUnconfirmedStart` rolled a member back to its checkpoint if its last start had never been confirmed. Raft had committed those entries,
and the member that ran all along had applied them, so it could never append again. A follower that restarted then tried only a read to
see whether the others had a quorum. The leader and the stuck member can serve one. So it gave up its data, and could never be added again.

## Fix

`undoUnconfirmedStart` is gone, with `registry.IsProvisional` and its test. It had been added for a panic that `padLog` has since cured.
A member keeps its checkpoint until a vote ends, and only a refusal by a storage node rolls it back. And a member now gives up its data only
after the others have committed a write without it. The first version of that sent the write at once. Just after the leader's death it was never answered,
and the member started from its own data. It now waits for a read first (`etcd.TestTheOthersHaveAQuorumJustAfterTheirLeaderDied`).

A refusal must still undo committed entries, since the disk that they rest on is old. A member that ran all along may have them too. It now starts again, and
catches up, once it has heard a leader for 15 s and has committed nothing (`etcd.TestARunningMemberNoticesThatItsEntriesWereUndone`).

## Test

`accidents.TestBugUndoneStartWedgesAllThreeMastersForGood`, `TestBugUndoneStartLeavesTwoMastersWithoutAQuorum`,
`TestBugUndoneStartLeavesARunningMasterBehind`, and `etcd.TestAMemberThatCannotAppendIsNoPartOfAQuorum`.

## Cost

One more entry in etcd's log when a master rejoins. Not measured.

## Second review

The doubt that old members could use a term again was right: see [B114](614-b114-old-masters-used-a-term-again.md). The deleted test was of `IsProvisional` alone, which nothing uses now.
All the accidents were run, with upgrades from 54a231f.
