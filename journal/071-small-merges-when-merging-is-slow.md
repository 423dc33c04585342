# Small merges when merging is slow

## Problem
With compaction held to a tenth, the first `tern bench overload` took 3,000 readings a second of 100,000 on random keys,
and failed when a batch was still being refused after a minute. A tablet has one merge at a time, and the policy (018)
picks the one that rewrites least in the long run. That can be most of the tablet. At 90 KB/s it takes minutes, in which
the tablet has room for five flushes; and since every batch has a row for it, it sets the pace of all.

## Options
Run small merges beside the long one; or put the long one off. The first shares the same bandwidth among more work, and
needs several merges at once in one tablet, so only the second was tried. Simulated with the real policy, 20 seeds, as
shares of the offered rate:

| longest merge preferred | held to 0.1 for 300 s: mean, lowest | to 0.4 for 300 s | to 0.1 for 1,500 s |
| --- | --- | --- | --- |
| no limit | 0.055, 0.027 | 0.171, 0.054 | 0.049, 0.007 |
| 30 s | 0.068, 0.040 | 0.253, 0.080 | 0.066, 0.027 |
| **10 s** | 0.070, 0.049 | 0.290, 0.137 | 0.060, 0.026 |

## Choice
`compaction.PickWithin`: if the best merge would take over about 10 s at the measured speed, take the best of those that
would not, or that are within twice the smallest that helps. At 50 MB/s that touches only merges of over 256 MB.

## Wrong guesses
- That the cheapest merges overall would also be best for writers. In all three cases they gave the least throughput.
- That lifting the limit frees a merge. One that was already waiting on the limiter slept out its old reservation, hours
  at the one byte a second of a test. Waits are now a tenth of a second's worth each.
