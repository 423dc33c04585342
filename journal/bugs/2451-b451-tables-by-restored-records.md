# B451: nodes answered about tables from a restored etcd

## How it showed

The fix of [B404](2404-b404-a-log-was-sealed-by-restored-records.md) left it. In a simulation, an outside etcd was restored while the storage nodes could not reach it. An acknowledged table was said not to exist, and was not listed.

## Cause

Before each answer storage nodes vouched for the timeline, but a restore keeps that. They objected only once they had read the records.

## Fix

A node vouches with its last stamp, and the answer is given only if the records have that. The same holds for the leader's other calls, and for off-site points.

The check for a timeline alone stays apart, since it must pass while etcd is away. A request can still meet old records if the whole restore falls between its check and its read, or if every node that is asked lacks the stamp.

## Test

`sim.TestBugNoTableIsDeniedByRestoredRecords`.

## Cost

An optional field, and one more read of etcd for each description and each call to the leader.
