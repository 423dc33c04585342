# Healing compares, and remembers nothing

## Problem
The first keeper repaired what an audit had queued. The audit was the last step of a collection, so it needed the whole
catalog and an answer from every server: just what may be missing when copies are. It held every file of every node in
one map, and its queue died with the leader. And nothing replaced a node that stayed away.

## Options
- Record each repair in etcd as a task. That is a second truth, to be kept in step with the disks.
- Repair only the files that the catalog needs. No garbage is copied, but nothing heals while the catalog is down, and
  a file that is written but not yet committed is missed when its volume moves.
- Make each member of a volume hold all that any node holds of it.

## Choice
The last. Replacing a node is one write to the volume's record, after which the new member simply lacks files. A node
remembers which of its copies failed a check, whether a reader, its scrub or `tern check` asked, and says so when it lists
them. So losses, wipes, rot and moves are all one loop, which works on one volume's listing at a time. A copy on a node
outside the volume is deleted once all three members have the file. Names are never reused, so a lost node that returns
can only help. The price is that its stale garbage may be copied until the next collection.

A writer's view of a volume can be old, and it could finish a file on nodes that have since left. We weighed fencing
the old members, as for logs. Instead the writer reads the record from etcd once the file is durable. If two of its nodes
are still members, any later move lists the volume after that, and finds the file. It costs one read for each file.

Collection and `tern check` still need the catalog. They now take two million files at a time, by ranges of volumes.
That path has not been run at such a size.

Three nodes used to get one volume. They now get eight, or a fourth node could be given only all or nothing.

The node that receives a copy sets the pace, so the total grows with the number of new members. With six nodes, the 474 MB
of one were rebuilt in 4.3 s at the default of 64 MiB a second each, and 530 MB in 2.3 s with no limit. Writes meanwhile had a
p99 of 13 and 17 ms (`BenchmarkRebuild`, one run each, on a shared machine). That is too small a trial to show what the pace saves.

## Wrong guesses
We left open log segments out of checks, as too short-lived to rot. An idle server keeps one for ever, and the
independent checker caught `tern check` passing with a flipped bit in one. Each node now checks and mends its copy as far
as it has itself synced.
