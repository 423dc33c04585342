# Time windows

## Problem
The policy of [018](018-which-slices-to-merge.md) keeps a tablet to 11 slices of growing size. Under an age rule of 318 days its oldest slices
span months. They hold expired cells for that long, and are rewritten in waves. The customer's disks have 18% to spare.
We want at most 3.5 rewrites of a byte, a peak of 1.10 times the live data, 10 days' ingest compacted in the worst day, and 8 files in a scan of the last day.

## What others do
- Cassandra's and ScyllaDB's time-window compaction is a table setting, with a window that a person chooses. It merges by size inside the open window,
  and once more when that closes. Their documents warn that old and new data must not share a file.
- Prometheus cuts a block every two hours and merges blocks into longer ones. Deletes are tombstones beside each block, which is rewritten only when they
  touch enough of it. Blocks that overlap in time are merged with one another.

We took fixed windows and deletes that wait. But we have no setting, 2% of our rows are late, and our layers are ordered by write and not by timestamp.

## Options
`TestAYearOfHistoryIsCheapToKeep` simulates one tablet for 400 days, with 47 flushes a day and rows up to three days late.

| | rewrites | peak | worst day | files in the last day | most slices |
| --- | --- | --- | --- | --- | --- |
| tiered, as before | 5.51 | 1.217 | 123.5 | 12 | 12 |
| 48 windows, the open one kept to 11 slices | 3.57 | 1.021 | 13.3 | 12 | 60 |
| the same, kept to 7 | 4.39 | 1.021 | 11.8 | 8 | 56 |
| only the last day kept to 7, by the merit of 018 | 3.48 | 1.021 | 8.8 | 8 | 59 |
| the same, with a thrift of 0.2, 0.3, 0.35, 0.4 and 0.5 | 3.61, 3.29, 3.45, 3.26, 3.60 | 1.021 | 8.8 to 10.9 | 8 | 60 to 68 |
| only the last day kept to 7, least rewritten first | 3.10 | 1.021 | 8.6 | 8 | 66 |
| the same with 24 windows | 3.17 | 1.042 | 16.4 | 8 | 54 |
| the same with 96 windows | 2.90 | 1.011 | 5.4 | 8 | 108 |
| **60 windows, and 15 slices allowed over one row in place of 11** | **2.87** | **1.017** | **7.3** | **8** | **77** |

## Choice
60 windows. More are better at everything but the size of the catalog row and the files in a long scan. [362](362-history-on-a-cluster.md) says why 48 would not do.

A scan of the last day does not touch the older part of the open window, so that part needs no merging until the window closes. That saves a rewrite.
Within the last day, counting rewrites beats the merit of 018, whose result jumps about with its one parameter. The version with the merit is commit 8bb71bb.

**No hint.** Windows help only if reads can pass over the old ones. An age rule does not show that: a table of sessions has one, and would keep each row in
60 files. So the writer of a file checks on a sample whether one of the footer's tails ([013](013-passing-over-old-sections.md)) follows the timestamps, and its bounds go
into the catalog. A tablet gets windows if most of its bytes have such bounds. Depth, and so backpressure, is counted from the same bounds. A wrong guess
therefore shows as depth, and the windows are merged. With 12 flushes a day and rows up to 30, 100 and 318 days late, the policy rewrites 3.12, 3.26 and 3.80 times, against the tiered 4.60. Its peak is then 1.14 to 1.22.

**Late rows** stay where they arrive, because a slice belongs to the window of its median. Cutting each flush at the boundaries would put small slices into closed windows.

**Imports** need two things that the engine lacked. A compaction can cut its output by timestamp, with one pass for each window. And it can skip slices,
which reorders layers: that is allowed only if neither has a delete and their timestamps or keys are disjoint. Importing 300 days in five orders and two sizes of flush
ended in 58 slices each time, after 1.0 to 3.0 rewrites.

## Wrong guesses
- That merging within a window should always be preferred. With rows 100 days late, old windows took ten of the eleven places, and the open window was rewritten at
  every flush: 33 rewrites. Windows are now merged once more than six hold one time.
- That the whole key should be tried before its tails. Devices that report in turn put one device in both halves of each sampled pair, so the whole key seemed to
  follow time. An import then rewrote each byte 30 times.
- That the benchmark's tablets could be a fifth of the customer's. Slices with about 100 rows of each device took 25 bytes a row, against 17 to 18 for longer runs, and the
  rewrites came to 3.6. The benchmark now uses tablets of the real size.
- That depth could follow the policy. A tablet that loses its age rule would have gone from 8 to 60 deep, and taken no writes until all of it was rewritten. This was found by reading.
- That a wrong guess about keys costs nothing. Rows that are overwritten in key order look like keys that begin with the time, and were rewritten 0.58 times in place of 0.15.
  Such slices no longer count if another time has the same keys.

## Later details, as of cluster version 7

They make slices overlap, so up to 15 may lie over one row. Bloom filters excuse most from a point read.
- The catalog has the range of times in each slice's keys. A scan or a point read passes over the other slices without reading even their footers.
- A tablet has 60 to 80 slices. Its catalog row is then stored compressed, in about 6 KB.

`tern bench history` (workload.md) measures this on a cluster. Over 400 days each byte was rewritten 3.0 times, the worst day compacted
8 days' ingest, and the files took at most 1.07 times the live data (the runs, the alternatives).

Old windows can be moved to a bucket.

Windows cost something too. A scan of a long time touches one file for each window: all 60 for the whole history, where the tiered policy has 11.
That matters if the age limit is short beside what dashboards read. And if cells often arrive over a month late, or wrong clocks put
wild times in the keys of most windows, a read could no longer pass over old windows. The tablet then merges them, and costs about what a tiered one does.
A compaction that has cut such a tablet into windows throws them away, and writes one slice instead.

**An import** of old data, in any order, ends in the same windows. Flushes that span several windows are merged while the import runs, and cut into windows
when it pauses: after 30 s if they are a third of the tablet, after 100 minutes if a tenth, and after a week at the latest. A flush shorter than
a quarter of a window is not cut, so a slice may reach that far into the next. Cells that add under a sixteenth to a closed window stay in a second slice.
The cells need their own timestamps, and the table its age limit, when they are imported. Otherwise, as for a table from an earlier version, the old slices stay as they are
until they expire. `tern compact` cuts them into windows at once.
