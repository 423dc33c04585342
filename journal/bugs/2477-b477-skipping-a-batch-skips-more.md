# B477: To skip a large batch skipped earlier messages too

## How it showed

An independent test of the bridges' fixes moved a Kafka group past a large batch, as the bridge advised. That lost the 20,000 messages before it.

## Cause

Since B419 the bridge exited as soon as a fetch met the batch. It dropped that fetch's earlier records, and the messages in hand.

## Fix

It takes the rest of the fetch, and exits only once the partition is committed up to the batch. If the partition moves meanwhile, it joins the group anew.

## Test

`ingest.TestBugToSkipALargeBatchSkipsNothingElse`.

## Cost

The exit waits for the cluster and for a commit.
