# B1201: under Kafka's quota a restarted bridge all but stood still

## How it showed

An independent check of the bridges' fixes found it before any release. At 200 KB/s it committed under 500 messages in two minutes, and about 9,900 before B1101's fix.

## Cause

Kafka answers a throttled fetch with no topics. The proof took that for a failure, and the bridge joined anew. It also checked each start a second time, since its first fetch dials a connection.
And each of the small first rounds waited about 20 s for its commit, which franz-go queues behind a throttled fetch.

## Fix

A probe waits the throttle out, and commits go through the second client. A connection counts only if its broker has lost one before. So a broker that is put back between a proof and the first fetch, and has dropped no connection yet, is not seen.

## Test

`kafka.TestBugAProbeWaitsOutAQuota`.

## Cost

A start still takes one batch of each partition out of the quota.

## What is left

An independent test of this fix ran the same script, and it failed again: 704 messages in 120 s, where the program before all these fixes wrote 9,651. The bridge no longer joins anew. By reading, its rounds begin at 64 messages and double, and each waits for a commit on a connection that Kafka throttles, while fetching ahead uses the quota up. It has no expected failure.
