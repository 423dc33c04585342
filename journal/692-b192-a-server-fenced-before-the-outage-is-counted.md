# B192: with trust in NTP, a server that is fenced before the outage is counted is excused

## How it showed

The second case of `sim.TestTrustInNTPShortensNoLifeOfAPausedServersCell` failed in one of 36 runs (seed 372409335653): a cell went a day early.

## Cause

If the leader's first round read too few clocks, it could fence the old servers before it had counted the outage. Their silence then seemed shorter than 2 s, and they were forgotten.
That run's diary fits this, and the scripted case below has the same result. After a real power cut the leader waits for NTP, so this order is likely.

## Fix

While an outage may yet count as running, no silence is settled.

## Test

That test's case "the servers are fenced before the clocks are read" failed in 5 runs of 5.

## Cost

With that option, expiry can resume one reading of the clocks later.
