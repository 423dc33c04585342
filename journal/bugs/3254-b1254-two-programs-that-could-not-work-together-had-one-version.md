# B1254: two programs that could not work together had one version

## How it showed

A review of the release. Version 7 (043d5399) had been released, and 0.2.0 was written as if that version could still change.

## Cause

Since 043d5399, relays' replies, reads, log records (format 3), catalog rows (streams and access) and definitions (`MaxFuture`, replicas) had changed. The frame's version, the label's format and the cluster's version had not.
So, by reading, an earlier node could join, and ignore that a table was read-only or streamed. The earlier program could also open a folder whose logs it cannot replay.

## Fix

The cluster's version and the protocol's are 8, the label's format is 4, copies of backups have format 3, and off-site objects the version byte 3. So each refusal of [1170](../1170-an-upgrade-stops-the-cluster.md) now meets version 7 too.
8 differs from 1, 2 and 7 in at least two bits. The earlier frame versions are now a list, since 3 to 6 never existed and are a flipped bit away from others.

To keep serving clients of version 7 was the other option. It needs the old relay and read messages beside the new ones, which is code only for old programs.

## Test

Every upgrade test of 5206ee07 in `test/accidents` now also runs with the real program of 043d5399: after a crash and a stop, killed at every step, with a bucket, TLS, an outside etcd, sleepers and `tern up`, and with its backups, copies and off-site points.
`ingest.TestAKafkaBridgeGoesOnFromTheOffsetsOfVersion7AndOfItsBackups` and `TestAnMQTTBridgeGoesOnInTheSessionOfVersion7` have its offsets and sessions.

## Cost

The upgrade from version 7 stops the cluster once, and Go programs must be rebuilt.
