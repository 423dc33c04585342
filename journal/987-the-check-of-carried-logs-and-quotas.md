# The check of carried logs, quotas and the fast paths

A reader who wrote none of them tried to make [carried logs](../docs/design/relays.md#carrying-the-logs), [quotas](950-limits-on-tokens-and-tables.md),
[stalls in etcd](949-stalls-are-told-in-etcd.md), the gateway's shared rounds and the fast paths of reads lose a write or answer wrongly.

## Faults, all fixed

Each test failed before its fix.

| fault | fix | test |
| --- | --- | --- |
| A record with one bit flipped in the relay was acknowledged by all three nodes. The log could then not be sealed without `accept-loss`. | A node checks a carried record's checksums. The owner sends one that is declined. | `wal.TestARecordThatARelayHasDamagedIsSentAgain` |
| A log believed a relay about more bytes than it had written, and acknowledged a record that no node had. | Such a length counts as no answer. | `wal.TestARelayIsNotBelievedAboutBytesThatWereNeverWritten` |
| Three real servers stalled together for 18 s, one of them 1.5 s longer. That one was fenced 50 s after its last stall, since its verdict lingered longest and so was no longer shared. 8f239e57 fenced none. | A lingering verdict is `Settling`, which only keeps an empty server empty. The same run then fenced none. | `tabletserver.TestNoServerIsLeftStallingAloneAfterASharedStall` |

## What held

The tests that were written for these runs were not kept.

- **Carried logs.** 80 simulated runs had slow syncs, lost and late messages, direct writes between carried ones, and five faults each: relays, owners and storage nodes frozen, killed or cut off.
  Each ended in a power cut. None of 80,908 acknowledged rows was lost. 60 runs of `TestSchedulesThroughRelays` passed too.
- **Deputies and the waits of a large cluster.** 40 runs wrote each row twice in each batch, with deadlines of 0.1 to 30 s, while relays, deputies and owners failed.
  All 13,924 acknowledged rows were there, none of 56 refused ones was, and no read showed an earlier value. 360 were unknown.
- **Quotas and tokens,** on real processes with TLS. 6,102 puts, relayed puts, increments, HTTP writes and Bigtable writes met a rate limit and a size limit that came and went.
  No refused write was applied, and no acknowledged one was missing. A token that may only read made 2,005 of them at the same gateway as two that may write, and none landed.
- **Reads.** This program and 8f239e57 were given the same 99 random tables. 12,375 reads with random filters, ranges, keys, limits and directions gave the same 12.6 million cells,
  from memtables, files and both. The command line of 7329fbd1 scanned the same rows from the new server.
- **By reading only:** the replay's routing, reads that wait for a replay, early flushes, pooled cursors, and [the fixes to the off-site copy](983-the-check-of-the-offsite-copy.md).
  Prefaulting only calls `madvise`, which changes no byte. On one processor the scheduler still preempts, so the lease's goroutine gets its turn.
- **Changed tests** are as strict about loss as before. `TestALeapOfTheClocksCollectsNoPointAndHidesNoAge` was shortened, and still failed 3 times of 3 when points were made to age by the cluster time.

## What is left

- A relay is trusted for a wrong length that the log has really written, and for cells while it merges them. No checksum spans the way from writer to owner.
- A client takes a relay that refuses a token for its rate as one that has failed, and turns to the deputy. That costs calls, and no answer is wrong.
