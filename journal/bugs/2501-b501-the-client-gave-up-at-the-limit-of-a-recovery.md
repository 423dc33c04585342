# B501: the client gave up at the very limit of a recovery

## How it showed

A review of the design found it by reading. A write with no deadline failed if its tablet had a new server after 61 s.

## Cause

It retried for 60 s, which is what a recovery may take.

## Fix

It retries for 3 s more, the time that a new client has to find a node.

## Test

`client.TestAWriteWithNoDeadlineOutlastsTheLongestRecovery`.

## Cost

A hopeless call takes 63 s.
