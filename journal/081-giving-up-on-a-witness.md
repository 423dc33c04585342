# Giving up on a witness is not giving up on a node

## Problem
After a power cut no node remembers what it acknowledged, so a seal wants all three disks. If one machine never starts
again, its logs' tablets wait for ever. Waiting until it is declared lost takes minutes, and recovery may take 60 s.

## Options
- Declare a node lost after 20 s when a seal waits for it. Every slow boot after a power cut would then set off the
  copying of a whole disk.
- Seal with any two at once. A single old disk would then lose writes whenever the third node was a moment late.
- Two decisions. After 20 s a seal does without the node's disk, and after minutes its volumes move.

## Choice
Two decisions. The absent node is counted as the one fault that a log survives, so the other two must show no sign of
another. If it returns later it has nothing to add: whatever was acknowledged is on a second disk.

The sign is a count. While logs are appended to, a node raises it each second on its disk and then in etcd. A node that
starts behind etcd records its run as the one since which its disk is intact, before it overwrites the evidence. A seal
compares that with the run that the segment was written to. The count is a file's name, so damage to contents misses it.

This also makes the case with all three present stricter. Two old disks used to pass, and are now refused.

With `kill -9` on all seven processes and one storage node left down, every row was read 25.9 s after the others were up
(one run, on a shared machine): a lease of 5 s, the 20 s, and the replay.

An old copy that is less than a count behind passes. Together with the absent node that is a double fault, and
docs/storage.md says so. Counting at each sync would close the gap, at the price of an etcd write for each.

## Wrong guesses
None. With the comparison taken out, `TestOldDiskIsNotBelievedOnceTheThirdIsLost` fails, as it should.

## Later details, as of cluster version 7

When all nodes start again, recovery wants to hear from the three that held the end of each log. If one is still down
20 s after its lease has run out, or is forgotten, recovery goes on with the other two, unless either's disk has been
found empty or old, lacks bytes that it is known to have synced, or has a damaged last record. So the cluster serves within a minute even if a machine never returns. A node that is back, but whose disk cannot
read its copy, is passed over in the same way, as is one that has not answered the master for 27 s, or the other two for 10 s. If that disk hangs or crawls instead, recovery waits 10 s for it first.

In these cases the absent disk may be the only one that knows of an acknowledged write, so the log's tablets wait for it. `tern status` says "recovery waits for" and its name (B527).
