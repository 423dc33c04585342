# B424: `remove-master` did not ask whether nodes knew another master

## How it showed

It was K55, known from reading. In a test it removed a running master while two of three storage nodes were paused.

## Cause

It only waited 6 s, in which a node that reaches etcd learns the members.

## Fix

The leader then asks the storage nodes, and most must name a master that stays. Stranded nodes ask those. A master that is down helps nobody, and is removed as before.

## Test

`accidents.TestBugNoMasterIsRemovedWhileMostStorageNodesMayKnowNoOther`.

## Cost

While most storage nodes are away, a master must be stopped before it is removed.
