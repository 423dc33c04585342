# B391: only two storage nodes knew of some segments

## How it showed

The review of [B331's fix](2331-b331-a-roll-gave-up-on-its-witnesses.md) noted that a server's first segment is told to no witness. Reading that code showed a second case: a segment with three holders, of which one has just frozen.
etcd may be on the two disks that know. If one undoes its syncs at a power cut and the other stays away, nobody misses the segment.

## Cause

Witnesses were told only of a roll from an earlier segment to one that left a node out.

## Fix

One rule holds for every segment: unless all three holders have remembered it, others must (`wal.announceRoll`). A node whose failure caused the roll is no longer passed over while it holds its lease.
A segment of two copies no longer names witnesses that the writer suspects, for its records went without a note.

**Given up:** a segment that is begun while too few other nodes run. Take two histories. In one, a zone and the witnesses fail, and all lose power. In the other, two holders go on for a moment, and then all lose power and one disk undoes that moment.
If the second holder never returns, the same bytes are left. The first must serve, so only refusing the writes could help. Then a cluster of three would stop with any one machine, and a larger one while two nodes of a volume work.

## Test

`sim.TestBugOnlyTwoStorageNodesKnowOfASegment` shows who is told. It stages no loss.

## Cost

A roll waits up to 50 ms for its third holder, and then for the witnesses. Writes go on meanwhile. A server's start waits too: for 0.3 s beside a frozen node of three, and for a lease if a witness has frozen as well.
