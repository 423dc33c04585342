# B1211: large saved records are called damaged

## How it showed

The [review of the stored formats](../1731-writers-and-their-readers-limits.md) found it by reading. It was not run on a cluster.

## Cause

A storage node saves the masters' records whatever their size, and their reader stopped at 256 MiB. The offsets of 400 replicas can take that much. A recovery of the masters would then have had no copy.

## Fix

The reader has no limit of its own. The file is the node's own, and etcd's quota bounds what is written to it.

## Test

`snapshot.TestBugLargeSavedRecordsAreCalledDamaged`.

## Cost

None.
