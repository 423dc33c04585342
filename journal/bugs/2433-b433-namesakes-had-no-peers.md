# B433: A namesake's topics hid a standby from its peer

## How it showed

An independent test of clients and connectors gave two brokers their own topics, and each the bridges `main` and `standby`. One standby put back 20 of 20 deleted readings.

## Cause

Peers were found by the filters of each name's last claim.

## Fix

They are found by the filters of each epoch.

## Test

`ingest.TestBugAStandbyKeepsItsPeerThoughItsNamesakeHasOtherTopics`.

## Cost

None.
