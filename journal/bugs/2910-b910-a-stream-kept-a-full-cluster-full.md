# B910: a change stream kept a full cluster full

## How it showed

Three storage nodes of 300 MiB were filled through a streamed table, and all its rows were dropped. 100 s later the stream still stood still, and every table still refused writes. A shorter `--keep` did not help.

## Cause

A full cluster refused the writes to hidden tables like any others. So the logs were never published, and never trimmed. They count twice against the room, and kept the cluster full.
Nor could the last generation expire, since the watermark never passed it. Only giving up the stream, or more disks, was left.

## Fix

While the cluster is full, a hidden table's writes may take what the logs could still take of the reserves. They are claimed against that as any write is against the room left before.
They come to an end, since no client's write is taken meanwhile, and each releases about as much log as it stores.

## Test

`sim.TestAStreamCatchesUpOnFullDisks`.

## Cost

A full cluster's reserve shrinks for a while by up to the streams' backlog. If that exceeds the reserve, or a piece does, somebody must still make room.
