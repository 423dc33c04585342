# B385: cells that a relay had damaged were stored (K2)

## How it showed

A reader of the relays saw that no checksum spans the way from writer to owner ([987](../987-the-check-of-carried-logs-and-quotas.md)). An independent test flipped 141 bits in proxies with no harm, since each frame has one. It takes a fault in the relay's memory or in its merge.

## Cause

A relay decodes the writers' blocks, merges them and encodes the result under a new checksum.

## Fix

The writer sends a checksum of each share's table, name, entries and cells (`wire.Summer`). The relay passes it on, and the owner refuses a share that differs. Its writer then sends it direct. A share with no checksum, from a client or through a relay of 0.1.0, is taken as before.

The checksum covers data, and not decisions. A node whose memory turns a refusal into an acknowledgement is believed, be it relay, owner or storage node. A proof from the owner would only move that trust one hop.

## Test

`clustertest.TestBugAnOwnerStoresCellsThatARelayHasDamaged` plays the relay. Without the check it stored all four kinds of damage.

## Cost

Writer and owner each copy and hash the relayed cells once. A share is 9 bytes longer.
