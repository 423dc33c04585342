# Time windows for one wide row for each device

## Problem
[360](360-time-windows.md) gives windows only to keys that hold a time. Bigtable's other schema for time series has one row for each device, with the readings
as versions or as columns. Such a table kept the tiered policy, and its costs.

`TestOneWideRowForEachDeviceGetsWindows` writes real cells to one tablet for 400 days under a rule of 318, with 2% of them late. These figures are for 5 devices,
4,320 readings a day and 47 flushes a day; the test itself has fewer. They count cells, and the files are counted at the end of each day. One run each, which has no random input.

| | rewrites | peak | worst day | files in the last day |
| --- | --- | --- | --- | --- |
| wanted | 3.5 | 1.10 | 10 | 8 |
| tiered: versions, columns | 7.24, 7.39 | 1.173, 1.135 | 102, 121 | 11, 10 |
| **windows: both** | **2.87** | **1.016** | **7.2** | **7** |

## Options
Safety does not depend on the policy. `Job.check` refuses any merge that would reorder a delete or an overwrite, and a slice is dropped unread only if it has expired and hides nothing.
So the question was which tablets gain. The first three were weighed on paper.
- **Every table with an age limit.** Rows that are overwritten in place would be kept 60 times.
- **Many cells in a row.** A row of 500 columns that is written once gains nothing, and a read of it would ask 60 Bloom filters.
- **Also under a version limit.** Windows are never merged with one another, so versions that were pushed out would stay until they expire.
- **Many timestamps in a row in each window, and no version limit.**

## Choice
The last, with 128 timestamps. The writer counts them, and each slice records its own figure, so a change of rule does not change the depth and stop writers.
Such a slice also records the range of its qualifiers, by which a read of recent columns passes over it. Near the threshold only some windows qualify:
25 readings a day gave 2.35 rewrites and a peak of 1.11, against the tiered 6.28 and 1.17.

The price is a read that names no time. These are milliseconds for one whole row with all blocks cached, the best of 15 on a busy machine:

| readings a day | 28 | 144 | 288 | 1,440 | 4,320 |
| --- | --- | --- | --- | --- | --- |
| tiered, windows | 0.9, 5.7 | 5.1, 21 | 12, 56 | 87, 312 | 122, 502 |
| the same after the change to the merge below | 0.44, 0.86 | 6.0, 8.3 | 8.3, 11 | 31, 36 | 91, 100 |

`TestWindowsOfWideRowsAgreeWithAMap` compares four kinds of qualifier with a map. It has deletes of rows, families and cells, overwrites with the same timestamp,
version limits that come and go, imports, drops, splits and merges, and compactions that overlap.

## Wrong guesses
- That a whole row costs its cells, however many files they are in. The merge compared every layer for each cell, so windows made such reads four to six times slower.
  It now compares a layer that has a run of cells only with the next one.
- That the guess at what a row delete hides would do. It takes a row to be in about the square root of the slices, so deleting most devices would have freed nothing for a year.
  But sessions are wide rows too, and are each in one window. Slices are now taken to share their rows if they have the same first or last row.

## Not done
These windows stay out of the bucket, since a read of the newest cell would need them all. That read could stop at the first window if a filter could end a column early.

## Later details, as of cluster version 7

In a simulation of the customer's tablet with such rows, each cell was rewritten 2.9 times and the files took at most 1.02 times the live data.
Under the tiered policy it was 7.2 times and 1.17 (the figures). A version limit keeps the tiered policy, even one that no
column reaches, since only a merge finds the versions that it has pushed out.

A read passes over the other windows if it has a filter on timestamps, or a range of columns and the qualifiers begin with the time. Any other read of the row
needs all 60 windows, even if it wants only the newest cell. With all blocks in the cache that took 1.1 times as long as under the tiered policy for a reading every 20 s,
and 1.9 times for one an hour. Without, it makes a request for each window. So give such reads a time. For the same reason these windows are never moved to a bucket.
