# B523: drains and cancels multiplied volumes

## How it showed

A test of drains noted it. On paper, four nodes had 35 volumes after three drains that were cancelled, and gained up to eight with each further one. So it was with each node that was declared lost and returned.

## Cause

A node in too few volumes got new ones, while its earlier ones lived on elsewhere. No volume is ever removed.

## Fix

None is added once the nodes that can take volumes have eight for each among themselves. Volumes with a member that is full or down do not count, so new nodes always help a full cluster.
From then on a node with too few is given the smallest that others can spare, by the usual moves.

## Test

`replication.TestBugDrainsAndCancelsMultiplyVolumes`, `replication.TestNewNodesGetVolumesHoweverManyOthersHave`.

## Cost

At that bound, a node that joins takes no files until a volume has moved to it. Volumes that a cluster has gained already stay.
