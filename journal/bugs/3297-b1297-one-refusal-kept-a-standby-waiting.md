# B1297: one refusal kept a standby waiting for ever

## How it showed

An independent test of B1110's fix. A site's broker learnt the standby's password 3 s after that had started. The bridge never subscribed.

## Cause

Any refusal of a mark was taken for one of all further client IDs, and was final.

## Fix

The standby asks again every 6 s, unless the broker ignores client IDs.

## Test

`ingest.TestBugAStandbyThatItsBrokerHasOnceRefusedAsksAgain`, and the script that showed it.

## Cost

A broker that allows only one client ID logs a refusal every 6 s.
