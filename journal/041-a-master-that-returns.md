# A master that returns does not trust its disk

## Problem

Any node may be restarted with an empty folder or an old copy of one. Raft assumes that a member never forgets a vote
or an entry, and nothing on an old copy says that it is old. A lone master is worse off: from an old catalog root it
would go on to delete files that are in use.

## Options

For one master of three:

- Rejoin only when the folder is empty. That misses old copies.
- Keep a count of starts on the disk and in etcd. That misses a copy taken during the same run.
- Always rejoin afresh when the other two have a quorum. Every restart then copies etcd's data, and the cluster has two
  voters until the copy is done.

For a lone master, somebody else has to remember. Only the storage nodes have disks.

## Choice

Always rejoin: put the data aside, be removed, be added as a learner, be promoted. Nothing is put aside until the folder
is known to belong to this cluster. In 60 rounds of `kill -9` and restart, taking the three in turn, a master was healthy
again after 0.09 to 1.47 s. Its etcd held next to nothing.

When the others have no quorum without it, a master starts from what it has. An old copy at that moment is a double
fault, and is not detected. Losing a second master for good during a rejoin is another.

With a lone master, storage nodes follow etcd's revision and keep it in their [labels](../docs/formats/label.md). The
master asks three of them before its etcd answers anyone, and refuses if it is behind. It waits only a second for them,
because it has to be able to start first; so a storage node also refuses to join an etcd that is behind it. That second
check is weaker: other nodes raise the revision meanwhile.

## Wrong guesses

We took a rejoin to cost a few round trips. Some took 6 s longer, and a restart of a three-master cluster once took
7.4 s. etcd's log showed a new member announcing itself just as the leader's snapshot arrived, never hearing the answer,
and trying again only after its request timeout. We now restart a member that has the data and is still not ready.

The first version of that fix changed nothing: 5 rounds in 40 still took over 6 s. It waited for etcd's applied index to
leave zero, which a snapshot alone did not make it do. With the store's revision as the sign, none in 60 did.
