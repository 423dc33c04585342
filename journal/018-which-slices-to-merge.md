# Which slices to merge

## Problem
Every flush spans its tablet, so a read touches every slice, and every merge costs three copies of all that it writes.
We can afford about 1.5 rewrites of a byte in 60 flushes, at a depth of 10 to 12. Flushes can differ in size by orders of
magnitude, which fixed tiers of size handle badly.

## Options
Merge only when more than 11 slices overlap. Take the adjacent slices in which the average byte's slice grows most (the
entropy of their sizes), divided by their total size to the power *thrift*. Simulated rewrites of each byte:

| thrift | equal flushes: 60 | 1,000 | sizes from 1 KB to 100 MB: 60 | 1,000 | mean depth over 3,000, equal |
| --- | --- | --- | --- | --- | --- |
| 0 | 1.78 | 3.19 | 1.48 | 4.62 | 8.1 |
| 0.05 | 0.95 | 3.41 | 1.16 | 3.53 | 8.3 |
| **0.1** | 0.95 | 2.79 | 1.05 | 2.99 | 8.6 |
| 0.15 | 0.95 | 2.80 | 1.01 | 2.73 | 8.9 |
| 0.3 | 0.95 | 3.77 | 0.90 | 2.71 | 9.5 |
| 1 | 1.95 | 9.26 | 0.79 | 4.87 | 10.9 |

## Choice
Thrift 0.1. There are no levels or target sizes, and a big old slice is left alone until it has peers.

Space is a separate reason to merge, and goes by guesses from the slices' counts: deletes, retired eras, the aged share of a
slice, and, once a tablet is idle, overwrites. The smaller the guess the longer the wait, from half a minute up to a week.
[077](077-three-policies-on-a-cluster.md) tries rivals on a cluster, and [078](078-getting-space-back.md) corrects the guesses.

## Wrong guesses
- That entropy alone would do. It is blind to size, and merges everything when the cheap newest slices would have served.
- That expiry needs only dropping whole slices. With cells that live for 60 flushes the policy rewrote each byte 2.64
  times, merging slices that were soon to go. Sparing those with under three quarters of their life left brought that to
  1.42, and the most that was stored from 89 to 80 MB, for 60 MB of live cells.
