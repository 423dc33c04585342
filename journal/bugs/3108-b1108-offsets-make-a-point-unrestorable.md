# B1108: offsets make a confirmed point unrestorable

## How it showed

An independent test of the operator's tools gave 72 tables offsets for 10,000 partitions each, which is within the limit for one. `tern offsite sync` confirmed a point.
`tern init --from` never ended, and no table could be read: "the definitions of all tables ... may each take 32 MiB: drop some". No table can be dropped during a founding.

By reading, the same test found that 52 backups of one such table leave no room for the backup of any other.

## Cause

In a running cluster the offsets are rows. A copy puts them into the table's definition, and definitions share 32 MiB of etcd. The point's writer knew nothing of the limit that its reader would meet.

## Fix

[Offsets have room of their own](../1730-room-for-offsets.md), and their positions are packed in etcd. A record whose offsets do not fit is stored without them, and its bridge then asks where to begin.
That happens where the record is stored, so it also holds for points that version 7 wrote.

A founding is no longer held to the limit on definitions. Each restored record is a little larger than the old one, for its origin, so a cluster that was at the limit could not be restored either.

## Test

`sim.TestBugOffsetsMakeAPointUnrestorable` restores a point as version 7 wrote them. `registry.TestBugOffsetsTakeTheRoomOfDefinitions` stores 1,000 backups, and
`registry.TestBugAFoundingIsRefusedTheDefinitionsThatTheOldClusterHad` passes the limit.

## Cost

The format of `tables/NAME` has a second form of positions. The records of tables and backups can take 96 MiB more in etcd, if topics have very long names.
Beyond two million partitions, the largest tables' copies lack offsets.
