# Two masters that are old or behind elect each other

## Problem

One master is down for a while. Power is cut, and a second comes back from a snapshot. Only one disk has gone back, but those two are a
quorum. They elected a leader, tables vanished, and when the good master booted it gave up its data for theirs.
[Timelines](310-timelines.md) stop the harm: the storage nodes refuse the two. But their logs now have a later Raft term, so the good master can never win an election.

## Options

- **Wait for all masters, for some time, before going on with a majority.** Any time is too short for some boot, and all of it is added to
  every recovery in which one master stays off.
- **Leave it to a person,** with `tern recover-master`. That is safe, but one lost disk should need nobody.
- **The good master forces a new cluster** when it finds the others refused. That is a second consensus protocol, of our own, and wrong if it misjudges a partition.
- **Undo the election.** A member copies its data before it starts from it. If the start is refused, it goes back to the copy, and may then vote but not lead.

To keep a member from leading:

- A very long election timeout. But etcd derives the shortest lease from that, so the member would record leases of 75 s, and a dead server could keep its tablets that long.
- Close its peer port to Raft. It still fetches messages from a member whose port is open, and posts its answers there. Two closed members cannot talk at all.

## Choice

Undo the election, and close the port (`kv/etcd/checkpoint.go`). Raft does the rest when the good master starts. A master is held back only if its label shows
nothing that the refused records lacked. A master also no longer gives up its data for a quorum whose history lacks what it has seen, and one with no data never votes.

It costs a copy of etcd's folder at each start of a master that does not catch up from others. Zeros are not copied, and they are most of a small cluster's 64 MB log.

## Wrong guesses

[041](041-a-master-that-returns.md) called an old disk at a start without a quorum a double fault. The second "fault" is only a master that was switched off.

We expected Raft to bring a closed member up to date. But every restart gives a master a new ID, so an old folder may not know the leader's, and it waited
for ever. A member that is left out of a quorum for 3 s now starts again, and catches up like any other. The port also opens after 30 s, in case the objector was replaced.

If the good master starts just as the other two elect each other, it answers with a commit index beyond the leader's log, and Raft panics in the leader. We wrote that a restart
cures that. It did not: the two kept their later term, and took turns to lead and panic before any storage node could refuse them (1 run in 6 of a second power cut). A start that was never
confirmed is now rolled back at the next, if its log holds only proposals and votes. The panic itself remains, since etcd lets nobody filter Raft's messages. (That was wrong too: [391](391-masters-that-crash-each-other.md).)

## Later details, as of cluster version 7

The records may lack last revisions that no storage node had seen. Clients, servers and masters that saw them go on without them, if storage nodes ran through the restart in most failure domains,
and the others are in one domain or have all agreed from their own folders. Otherwise they take the cluster for a copy.

**A master that returns.**

A master that returns while the others have a quorum keeps its data and its vote, if its log is as their leader left it. Otherwise it copies their data, and has no vote until it has.

With three masters, the two that are old or behind undo their start and wait for the third. When that one starts, all three serve
(`accidents.TestMasterOldAndMasterBehind`).
A master that starts without a quorum of others takes a Raft term from its clock, so that old folders use no term again.
It also commits a key for that start. A running master that has come as far and lacks the key has other records. The two refuse each other, and if that is so for most masters, it starts again and catches up.
Only a refusal undoes a start. A master that is stopped during the vote goes on from all that its log has.
A master that hung while the others undid their start notices within 5 s of waking, or 20 s if it has run all along, and catches up from them.
