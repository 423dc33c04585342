# Counts, latest rows and series run on the tablets' owners

## Problem

A dashboard had to fetch every row to learn a few numbers. The goals, on 12 cores beside 2,000,000 readings a second, were medians of
2 ms for the latest rows of 500 devices, 3 ms for a cached month in 1,000 buckets and 50 for a cold one, and 1 s for a count of 100 million rows.

## Options

**The protocol.** A stream for each tablet, as scans have, costs a call for each tablet, and a stream that breaks must be undone. So one plain call takes
up to 256 ranges, and its reply says what is left of each. The client takes a reply whole or not at all. A call keeps to one goroutine, so the limits and
classes of reads apply unchanged, and parallelism is more calls. A server that lacks the call gives an error: a fallback would be code kept only for old servers.

**The latest rows.** These are the servers' CPU for one question, from profiles on a crowded machine, so only large steps mean anything.

| design | ms |
| --- | --- |
| Start the reverse scan at the least suffix of the last 16 answers | 16 |
| Start it at a row of the newest layer, search all runs in lock step, and pack with tails once a memtable has been asked | 16 |
| Find the tails of packed runs in the background, and scan only the runs that have the row | 4.7 |

The second gained nothing, since the runs that had been packed earlier had no tails. Writing tails always would cost 17 to 26 ns a row at each rewrite, about 2% of the main job.
On a smaller table, pooling the searches and the reply's block then took 4.3 s of profile to 3.1. One pass over the tail, and opening snapshots ahead so that
their fence checks overlap the work, were not measured alone.

**A series.** `BenchmarkMonth` reduces 129,600 rows from their encoded blocks. Comparing without branches took a tidy month from 2.5 to 2.1 ms, and decoding only the column's
group took a messy one from 24 to 16. The tidy month's checksums and keys alone take 0.4 ms, which is its floor in this format. So a server suggests cuts, and the client asks for the parts side by side.

| calls to each server, in one run | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| a month, beside the main job, ms | 5.8 | 4.2 | 3.6 | 3.6 |
| latest of 500, beside the main job | 5.2 | 4.3 | 4.3 | 4.4 |
| latest of 500, at rest | 4.2 | 3.1 | 2.8 | 2.7 |

Cutting by time in the client would have saved a round trip, but would read one row's cells at different moments.

**A count** verifies each block and decodes its keys: 3.2 ns a tidy row, or 0.3 core-seconds for 100 million, and 32 ns a messy one. Row counts in the
indexes would spare even that, but need a new format, and hold only for blocks that no other layer overlaps. That was not built.

## Choice

Four calls to each server, and two for a count, which is bulk work. Each column is one run of `tern bench queries` on a separate 32-core machine, with phases of 10 and 12 s.
The second run's host was busy, and it mixed the four settings above; its first two figures are those of four calls.

| p50 | 5ea60630 | 40219394 | goal |
| --- | --- | --- | --- |
| latest of 500, ms | 4.7 | 4.3 | 2 |
| a month, cached | 5.1 | 3.6 | 3 |
| by HTTP | 6.3 | 4.9 | 3 |
| cold | 24 | 29 | 50 |
| count, s | 0.42 | 1.12 | 1 |
| the main job's scan p99: calm; asking; counting, ms | 4.8; 266 (while profiled); 15 | 7.2; 8.6; 11 | 10 |

The count slowed when bulk work began to wait for idle cores. In return the main job's batch p99 beside it fell from 74 to 40 ms.

**Why the others miss.** In those runs a plain scan of one day had a median of 1.9 to 2.1 ms. The latest rows wait for the slowest of twelve calls, each with its fence check, and a
month for two calls in turn. At rest, with 2,000 devices and four cores, the latest rows took 2.3 to 2.6 ms in three runs, and 2.9 and 3.5 under a profiler. In one run each, Pebble took 8.0, and ClickHouse with a view 3.1.
So Tern is not at half the best peer. There the servers' CPU is the limit: a quarter goes to allocating a scan's cursors, and a packed run's block is opened twice for each prefix.
`sstable.Handover` could spare the second.

## Wrong guesses

- A reply had 250 ms from its start. Over storage that took 300 ms a read, that was spent before the first block, and each call did one row. The time now grows with that of the first block.
  The test that showed it became `TestReductionsGetOnOverSlowStorage`, and `TestReductionsGoOnWhereAReplyEnds` got slower storage, so that replies still end within a tablet.
- Narrowing values to a field was switched off only in the one encoding that moved bytes. Templates, which came minutes later, move them too, and a binary field within
  templated text could be read as zeros. The encodings that keep offsets are now listed instead (`TestNarrowedTextHasItsFieldAndNarrowedCellsTheirValues`).
- The client seemed to be the serial part of the latest rows. Routing and sending take 0.1 ms.

`TestOtherCallsSayThatTheyAreUnimplemented` now tries `CreateInstance`, since `ListInstances` is answered.
