# B506: a failover stranded an MQTT queue

## How it showed

An independent test of clients founded a cluster from the off-site copy, and started the bridge with the same flags. It wrote none of the 1,000 readings that were queued.

## Cause

The default name has the cluster's ID, and the look for abandoned sessions passed over those with the same filters.

## Fix

That of [B416](2416-b416-wholly-other-filters.md): the bridge refuses, and names the `--client-id`. To take the session unasked would rob the old site in a drill.

## Test

`ingest.TestBugWhollyOtherTopicsLeaveNoQueueBehind`, whose last case changes only the name.

## Cost

One flag after a failover.
