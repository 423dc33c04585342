# B116: A copy of a hung master's folder shared its vote

## How it showed

It was found in the review of [B68](568-b68-a-restarted-master-gave-up-its-vote.md), with three members of etcd in one process. One hung, and a copy of its folder was started at its address.
The first woke after an election, and helped the leader commit a write. The copy and the third member then elected a leader that lacked that write.

## Cause

The fix of B68 caused it. A master that returns used to have its old identity removed, which also shut out the process that hung. Now it kept the identity, and only asked
whether anything answered at its own address.

## Fix

A member notes where its data began, in `etcd/place`. That is the digest of machine and folder by which a copy of a cluster is told (B11). It keeps its vote only there.

The digest cannot tell a machine that was cloned whole, with its ID and the addresses of its network cards. And a copy that starts while the others have no quorum keeps the identity.
So each start from a member's own data is now a numbered run (`kv/etcd/runs.go`). The number is above the clock, the folder's last, and what the other members know. It goes with each of Raft's requests.
The others keep the highest on their disks, and answer an earlier run as they would a removed member, which stops it. A run that keeps its vote first tells a majority, so every quorum of an earlier run has a member that refuses it.

A copy that finds no quorum can tell only those that it meets. A member that was off meanwhile cannot tell the original from one that was merely cut off, and may form a quorum with it.
But that copy has proposed a timeline, so this is the case of a master that has been replaced: the storage nodes do not vouch for it.

A member also sends on the streams that others open to it. So before it accepts one, it asks the caller for its own highest run (`withhold`). If that is a later one, or there is no answer, it can send only by requests, which are checked.
A stream that is already open is not checked again: it does not outlast 5 s of silence, or the move of the address to the copy.
An original that cannot call out is thus not heard, but not stopped. Nor is one stopped that has never restarted since it joined, while nothing answers at its address: it is only refused. Members of earlier versions refuse nobody.
A caller that names another peer address is no run of that member, so a recovered copy of the cluster stops none of the original's masters.

## Test

`etcd.TestBugACopyOfAHungMemberSharesItsVote`. Without the fix it lost the write three times of three.
`TestBugAnExactCloneOfAHungMemberSharesItsVote` and `TestBugACopyThatFindsNoQuorumSharesAHungMembersVote` did so without the runs. `TestBugAnOriginalThatCannotCallOutSharesItsVote` failed three times of three without `withhold`.
`TestOnlyEarlierRunsAreRefused` and `TestAMemberReturnsAfterARunWithAHigherNumber` look for false alarms.

## Cost

Two more files, and a sync of one on each master when another starts. A start asks the others once or twice, and waits up to 0.3 s longer for one that is frozen, or 3.3 s if it keeps its vote.
A master whose disk and clock are both behind, and that starts before the others, exits once. A master whose folder was moved, or written by an earlier version, rejoins once, and has no vote for about a second.

Each stream costs one call back when it opens. A master that can be called but cannot call out gets no new stream, and so counts as down.

## Second review

No key was lost when a lone member's place changed, or when all three changed at once and were then restarted in turn. A new network card is such a change: that master rejoins once. A real reboot was not tried.
It found that an exact clone, and a copy that found no quorum, still lost a committed write. The runs were added for those.

A third reviewer showed that an original which cannot call out still helped commit a write, and added `withhold`. No master exited by itself in six runs of 140 s, with 310 random kills and pauses of one to three masters.
Three runs had `withhold`. In four, each restart took this version or 7b6468c at random. A power cut that drops unsynced data was only read for: the file is synced before a run is used or acknowledged.

A fourth reviewer saw that a member which rejoins forgets the runs that it was told of. Of five, it and one that was never told would make a quorum with the earlier run, if the later one is off.
It now asks the others first, which waits up to 1 s for a frozen one. `TestBugAMemberThatRejoinsForgetsTheOthersRuns` shows the forgetting, and failed without that; the lost write with five members was only argued.

A fifth reviewer gave all three members new disks in turn, also when only two had been told. The run was still known. But a member that kept its vote did not ask, and so forgot a run
whose note it had lost, as it does if that could not be written: `TestBugAMemberThatKeepsItsVoteForgetsTheOthersRuns`. It now asks too, and waits up to 1 s more for a frozen one.
A sixth reviewer saw that test fail without the change, and pass five times under the race detector. The kills and pauses of [B114](614-b114-old-masters-used-a-term-again.md)'s review stopped no cluster for good.
The question is not repeated: what the others do not answer within that second is not learned.

**Left open then,** and [since fixed](#a-link-that-works-in-one-direction): `withhold` needs connections in both directions, where Raft needs one. With the third member down, two of which only one can call the other elect nobody: `TestBugTwoMembersWithAOneWayLinkHaveNoQuorum`,
an expected failure, which passed three times of three without `withhold`. By the same rule, a master that can call out but cannot be called counts as down. The comparison of claims (B114) now needs both directions too. `withhold` stays, since the old bug lost a write.
The caller could send what it knows instead of being asked. etcd's requests have no room for that, so it would need a call of its own; that was not tried.

With each request between peers delayed by 0.4 s, the leader killed and all streams broken, the next write took 1.1 to 2.2 s, and 0.4 to 1.0 s without `withhold` (six runs each). Peers that are still starting were only read for.

Power cuts were tried with three members on ext4 images, each replaced by a copy of its device taken while it was mounted. In 90 cuts of one to three members, no `runs` file and no key was lost, and no member stopped or was stuck.
In 198 more, the members could still commit an election after their copies were taken. That makes old folders: the third member was stuck 14 times, said so, and rejoined when restarted.

## A link that works in one direction

The cause was that a member could put its questions, about runs and claims, only over a connection of its own. Now each member also keeps a long poll open to every other (`kv/etcd/callbacks.go`).
A question whose direct call fails, or takes more than 0.3 s, is also left for that poll, and the answer comes in another request. The checks themselves are unchanged.

To send what it knows unasked would not do: a member that hung could take an answer from before a copy replaced it. Here each answer is made after its question, and only by the latest run that the asker knows.

`TestBugTwoMembersWithAOneWayLinkHaveNoQuorum` was an expected failure. It now also has calls that hang, and a restart after which claims must be compared. All three cases fail without the polls.
`TestBugAnOriginalThatCannotCallOutSharesItsVote` passes as before. The tests of B114 that delay or refuse comparisons now block the polls too, or a comparison would go round their proxy.

Cost: the path `/tern/callback` at the peer port, and one request every 3 s from each master to each other, or two a second to one that is down or of an earlier version.
Both members must be of this version. etcd itself still sends a snapshot only over the leader's own connection.
