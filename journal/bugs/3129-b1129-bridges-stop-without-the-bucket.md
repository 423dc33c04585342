# B1129: bridges stop feeding a tiered table while the bucket is away

## How it showed

An independent test of the operator's tools took the bucket away under a bridge. After about 40 MB of readings the bridge wrote nothing more, though `tern put` worked. The brokers kept everything.

## Cause

Each round writes to `TABLE.kafka-offsets` or `TABLE.mqtt-sessions`. Those were not tiered, and cannot be, having no age limit. So they were merged only into the bucket, grew deep, and took no writes.

## Fix

The leader sets `OnNodes` in the companions of tiered tables, when they are made and in its look at all tables every 2 s. That covers later changes, restores and upgrades.
To its tablets such a table is tiered after 2⁶² µs. So the code for tiering does the rest: it flushes and merges to the storage nodes, and fetches back what is in the bucket. No tablet has a new field.

To do this for every companion would have been simpler. But a server with a tiered tablet flushes all tables to the storage nodes, whose disks may be sized for logs alone in a cluster that tiers nothing.

## Test

`clustertest.TestBugTheCompanionsOfATieredTableAreInTheBucket`.

## Cost

A table's definition has one more field. The companions' files take room on the storage nodes. A table of dead letters is an ordinary one, so a bridge with many bad messages can still stop.
