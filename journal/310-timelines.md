# Timelines: how a node knows that the masters have gone back

## Problem

With default flags, a lone master that was restarted with an empty folder founded a new cluster, and within 15 s had collected every
file of the old one. Of 22 accidents played on real processes, 10 failed at 54a231f, and 8 of those were masters that were empty,
old or astray. There were five guards, each for one case: a cluster ID checked when a storage node starts, `--witnesses`, a revision in
the storage nodes' labels, the disk identity in their requests, and the mark in the bucket. A running node checked nothing.

## Options

None of these is a matter of speed, so they were judged by the accidents that they fail. Only the last was built.

- **Compare revisions, everywhere.** Old masters count on from where they were. Every lease that runs out raises the revision, and so does
  every server that joins. In `sim.TestMastersOnOldDisksChangeNothing` they boot a minute before the storage nodes for that reason.
- **A counter for each storage node, kept in etcd and on its disk.** Old records can never catch up with it. But it says nothing of a
  caller: a copy of a master that is started elsewhere can still order the real nodes about.
- **Masters ask the storage nodes before etcd starts,** at the addresses in their own records. Those addresses change when `tern up` draws
  new ports, or a container gets a new IP address, and then nobody can be asked. And a stopped member's database lags its log, so its position is not exact.
- **Timelines, as in PostgreSQL, confirmed by the storage nodes.** A start from a master's own disk ends the current timeline at a
  known revision. What old records lack then stays lacking, however far they count on.

For keeping a node's calls away from the wrong etcd:

- A condition in every transaction works with any etcd, but not for watches, which gRPC resumes at whichever member answers, nor for leases.
- A check in the member, of a key that the call names in its metadata, covers every call. It does not work with an outside etcd.

For naming the timeline between nodes:

- Eight more bytes in each call frame would be a new version of the protocol, and the end of rolling upgrades from 54a231f.
- One call ahead of the first on each connection, which nobody waits for. Older nodes refuse it and carry on.

## Choice

Timelines (`meta/timeline` decides, `registry.Follower` acts), the check in the member, and the call ahead. `node/witness` is gone. Only `tern init` founds a
cluster, and its first timeline is voted on like any other, which is how a storage node of another cluster refuses it. The timeline's random ID also
names the cluster, so connections need no second identity.

Storage nodes in a majority of the failure domains must consent, 3 s after the proposal unless all have, and one objection is enough to refuse. To wait for all would break the 60 s limit whenever one stays off
after a power cut. The price is in [docs/masters.md](../docs/operating/masters.md#what-this-does-not-catch). Another is that masters now serve nothing, not even
`tern status`, until most storage nodes run or have been given up by `tern forget-store`; they say so instead.

All 22 accidents are now survived. The simulation's random schedules restart the masters on their own, on empty and on old disks.

## Wrong guesses

- We meant a node to raise its position by the revision of every answer from etcd. But an answer can come from just after the next timeline was
  proposed. The node would then hold a revision beyond the end of its timeline, and refuse the right masters for good. Now a position comes only from one read that
  shows the timeline and the revision together.
- We took the revision in an old storage node's label to be in the cluster's first timeline. In a rolling upgrade the master goes first and begins a second
  one, while the old storage node counts on. Each then refused the masters after its own upgrade. `accidents.TestUpgradeMachineByMachine` found it. Such a label is now judged by its revision alone.
- Storage nodes were to watch every log roll, so as to miss nothing. At the target size that is about 8 rolls a second times 400 nodes, and a read for each. They look once a second.

An independent tester then found these:

- We counted storage nodes, not failure domains, and confirmed as soon as a majority had consented. One restored machine with three disks outvoted two that were running.
- We let a node answer callers from any timeline in its past, as merely late. But a copy of the cluster has the original's timeline in its past, and
  acknowledged 1,332 rows from the original's client. Now only the current timeline is answered, and a client asks the other nodes before it moves on.
- We took etcd's revision for our own. etcd's guide says to restore a snapshot with a higher one, and that hid the loss: 18 of 24 files were deleted. A position
  now also has the revision at which the leader last wrote the time.
- Storage nodes of the earlier version could not vote, so we left them out. A backup of a master from before the upgrade then needed nobody's consent.
- We let a node with an empty folder vote like any other, against our own rule. One new disk carried its failure domain for a master that was old.
- A client that asked the other nodes still followed the copy if its own master was silent for half a second, or had restarted too. It now takes a new timeline only from the addresses
  that it was given, unless they have all been silent for 20 s.

## Later details, as of cluster version 7

Every connection between nodes, and from a native client, names its timeline, and a node answers only its own. So another cluster gets no calls by taking over an address.
A copy of this cluster has the same past, so a client moves to a later timeline only when the addresses that it was given say so.
A server that is late to hear of a timeline also answers that one's clients, once its own storage nodes, in half of the failure domains, say that it directly follows the server's.
