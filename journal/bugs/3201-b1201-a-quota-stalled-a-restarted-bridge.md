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

An independent test of this fix ran the same script, and it failed again: 704 messages in 120 s, where the program before all these fixes wrote 9,651. The bridge no longer joins anew. By reading, its rounds begin at 64 messages and double, and each waits for a commit on a connection that Kafka throttles, while fetching ahead uses the quota up.

## The rest

That reading was wrong: no commit waited. A trace of the bridge's calls showed that Kafka cut each fetch of 4 MiB to the quota's whole window, 2 MB. It then refused the next two fetches, and paused the client for 10 s after each.
So half of the quota went unused. With large batches, most of the other half was batches that the fetch had cut off. And the heartbeats waited behind each pause, so the group sometimes evicted the bridge, which began again.

A pause of over a second now quarters the fetches, down to 32 KiB. They double after 30 s without one. `kafka.TestBugUnderAQuotaNoPauseAfterTheFirstEndsTheSession` has a model of the quota.

`ingest.BenchmarkKafkaQuota` restarts a bridge under 200 KB a second, which allows about 23,000 of its messages in two minutes. These are three runs each, side by side on three shared cores. The first was a draft of the benchmark.

| a producer's batches | 0.2.0 | now |
| --- | --- | --- |
| 16 KiB | 5,760, 11,517 and 7,680, with 4, 0 and 4 evictions | 20,876, 20,730 and 22,020, with none |
| 1 MB | 11,613, 8,326 and 7,851 | 19,320, 16,292 and 16,683 |

The first fetch is still large, so one pause of 10 s and one eviction are possible. After a quota is lifted, fetches take 3.5 minutes to regain their size. The script that first showed the bug was not at hand, and was not run again.
