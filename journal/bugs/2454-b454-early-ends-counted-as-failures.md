# B454: scans that were ended early counted as failed

## How it showed

The first test of the alerts on real processes had a reader that leaves each scan after one row. In a healthy cluster 738 of its 738 reads counted as `failed`, and `TernRequestsFailing`, which is critical, fired throughout.

## Cause

A caller ends a scan early by hanging up. The handler then returns the error of its send or its context, whose kind is unknown.

## Fix

A call is no error if its caller goes after the answer has begun to stream. One whose caller gives up before any answer still counts as failed.

## Test

`TestBugAScanThatIsLeftEarlyCountsAsFailed`, and the healthy drain of `TestPrometheusAlertsInEachFaultAndNotInADrain`.

That test gives each fault a cluster and a Prometheus. Each duration of the rules becomes 10 s and a sixtieth of itself. Two faults are staged in the folder of a stopped master:
ballast fills etcd's database, since its quota cannot be set, and the records of the time are put back a year, since a test cannot set the clock.
It does not stage one machine's clock apart from the others', a Kafka bridge's lag in messages, failing writes, or slow writes through relays.

## Cost

A scan that stalls after its first rows, until the caller gives up, looks the same and is not counted as an error. It is still in the histogram and among the slow requests.
