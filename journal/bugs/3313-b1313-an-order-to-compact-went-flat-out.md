# B1313: `tern compact` took the cluster from its writers

## How it showed

In a run of the main job on 600 servers. During the two minutes of a `tern compact`, batches had a p50 of 9 to 12 s, and the cluster carried 1.0 to 1.5 million readings a second of 2.
The machines' links were full at times. [B1311](3311-b1311-all-tablets-were-flushed-at-once.md) had a part in the first 20 s.

## Cause

The order goes to all servers at once. Each first flushed all its tablets, flat out. It then merged them flat out too: an order for whole tablets was never bulk work, and did not rest for a slow log.
An order for some rows was, but not while over 10 s of merging were due, and its own input counted as due.

## Fix

An order is bulk work, whatever the backlog, until one of its tablets grows deep or writers are slowed. While the log is slow it rests three times as long as it works.
The rest of other merges, 200 ms after each 10, would let an erasure of large tablets miss its week. A server flushes one batch of tablets at a time, and merges that before the next.

## Test

`clustertest.TestBugAnOrderToCompactMakesWayForSlowWrites`, on the fake clock. It fails without either half.

**The gain is not measured.** Six servers on four cores of a crowded machine showed no difference in the batches' p99: 170 and 148 ms before, and 138 and 148 after. They have no link to fill.

## Cost

Beside traffic that fills the cores or slows the log, `tern compact` and an erasure take up to about four times as long. In those runs it took 7 and 11 s before, and over 14 after.

## Also seen

After `tern compact`, the master moves every cut that is at a key with no row, since that may be an erased one. In a table that was cut beforehand, all are.
It moved about one a second, so 1.2 million would take two weeks, and cost each client a look-up for each. That was left as it is.
