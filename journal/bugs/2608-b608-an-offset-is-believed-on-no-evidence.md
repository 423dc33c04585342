# B608: an inherited offset is believed on no evidence

## How it showed

An independent test of the bridges' fixes made a topic again under 0.1.0's last commit, and then upgraded the bridge. It skipped the topic's first 100 readings, with no exit and no letter.

## Cause

The last 100 messages before the offset passed for proof in two wrong ways. Since B425, expired ones did, though they leave nothing to find. Since B582, one bad message's letter did, though its key has no topic ID and both topics had the same heartbeat at that offset.

## Fix

Only stored cells prove an offset: the last 100 must leave some, and the table must have them all. One stored cell among superseded ones, which B582 had also let count, no longer does, since a backfill may well repeat a device's latest reading.
Otherwise the offset counts only if all the messages before it are compared (B609). A letter then speaks for its own message alone.

## Test

`ingest.TestBugOnlyStoredCellsProveAnOffset`.

## Cost

More upgrades need one start with `--trust-offsets`, so B582 is open again. That includes a partition whose last readings have expired since they were written.
As since B425, a new topic passes for the old one if the table has all the cells that its last 100 messages leave.
