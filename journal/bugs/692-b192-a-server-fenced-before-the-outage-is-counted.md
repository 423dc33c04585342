# B192: trust in NTP excuses a paused server in two more orders of events

## How it showed

The second case of `sim.TestTrustInNTPShortensNoLifeOfAPausedServersCell` failed in one of 36 runs (seed 372409335653): a cell went a day early. With the first cause fixed, it failed in one of 64 (seed 959031080708).

## Cause

1. If the leader's first round read too few clocks, it fenced the old servers before it had counted the outage. Their silence then seemed shorter than 2 s, and they were forgotten.
   This was a wrong guess at the failure, and a script then showed it to be real. After a power cut the leader waits for NTP, so this order is likely.
2. The dead leader's last write reached etcd after the servers had rolled their logs. Rolls counted only from that write's revision. A trace of the failure showed this.

## Fix

1. While an outage may yet count as running, no silence is settled.
2. The leader stores a revision that it had read, and rolls count from that.

## Test

That test's case "the servers are fenced before the clocks are read" failed in 5 runs of 5 without the first fix. With either seed, the second case failed within 30 runs without the second.

## Cost

With that option, expiry can resume one reading of the clocks later. A roll in the last second before an outage, and not the last half, now delays expiry as if NTP were not trusted.
