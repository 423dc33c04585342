# A witness is a memory, not a disk

## Problem
Recovery must find where a dead server's log ends. A record is acknowledged by two of three nodes, so any two nodes
include one that had it. But that one's disk may since have been wiped, rolled back or damaged, and a short file looks
the same whatever the reason.

## Options
- Trust the longer of two files. One old disk then loses acknowledged writes.
- Always wait for all three. One frozen node then blocks every recovery.
- Keep fences and lengths on disk. That costs a sync in each fence, and the disk is the thing in doubt.
- Ask each process what it *remembers* acknowledging.

## Choice
The last. A segment's record names the run of each node, and only that run takes its appends. A fence is a flag in
memory, checked under the same lock that notes each acknowledgement, so its reply is an exact promise and needs no I/O.
The middle one of the three nodes' numbers bounds what was acknowledged, counting a restarted or silent node as infinite.
With no finite bound, all three disks are merged record by record.

A writer that knowingly goes on with two nodes records that in etcd. The third then counts as a witness to zero bytes
without being asked, so a power cut while one node is down does not have to wait for it.

Seal refuses when two nodes show signs of having lost the next record: a new disk identity, or a remembered length that
their files cannot back up.

We broke the code on purpose in eight ways: no sync; acknowledging on one copy; no fence; a restarted node as witness;
merging only two disks; no check of the tail; appending after a roll was sent; leaving the end on one copy. The tests now
catch each.

## Wrong guesses
We thought that the random crash test covered bringing the end to two copies. With that step removed it still passed.
`TestSealBringsTheEndToTwoCopies` builds the case by hand.
