# Recovery is a merge sort, and stays out of the buffers

## Problem

The first replay cut each record by heir, and each heir applied its share to ordinary buffers from one goroutine. Reading
the code showed three faults. A reading takes 152 bytes in a buffer and 27 in the log, so 20 GB of readings are 31.6 GB
of buffers, to be flushed in many small slices. The replay and the heir's own writers waited for the same room. And a
record of 1,000 rows touches hundreds of tablets, so it paid a lock and a mark for nearly every row.

## Options

1. Keep the buffers, and apply on several goroutines. That cures none of the three.
2. Cut by tablet, keep the pieces compressed but unsorted, and sort each tablet when it is written. A tablet with most of
   the log would have to be decoded whole, and sorted by one core. Not built.
3. Sort where the segment is read. Sorting a table's cells also groups them by tablet, so no cell is routed at all. The
   heir keeps the runs compressed, and merges them holding one small block of each.

`tern bench recovery --log-bytes 2GB`, 2,000 tablets, four survivors sharing 14 cores of a shared machine, one run each:

| | all serving | survivors' CPU | a survivor's peak memory | bystanders' scan p99 |
| --- | --- | --- | --- | --- |
| into buffers | 5.0 s | 37.3 s | 1.5 GiB | 13 ms |
| runs of 32 MiB | 3.8 s | 28.9 s | 0.8 GiB | 25 ms |
| runs of 64 MiB, and the index made at its full size | 3.3 s | 25.4 s | 0.9 GiB | 19 ms |

## Choice

The third. Piles get half of `--buffer-bytes`, besides the buffers, and a server's memory limit has room for that.

- When memory is short, the piles go first whose size times age is greatest.
- A tablet that ends with more than 20 slices under one key is merged before it serves.
- The dead server's tablets are dealt out almost evenly, even if one server is empty and the rest are full.

The figures at full size are in [093](093-what-a-recovery-takes.md).

## Wrong guesses

We added up about 560 ns a row for this design. It takes 900 to 1,250, and the profile is flat: decoding, copying,
sorting, gathering, encoding, merging and encoding again each take a share, and none of them over a fifth.

We first saved the largest piles. At 20 GB a read then touched up to 13 files, because the chatty tablets were saved
again and again.

Using every core has a price that the single goroutine had not: other tablets' reads wait longer meanwhile.

## Later details, as of cluster version 7

3. `assign` asks all the catalog's tablets at once for the rows that it owned, and deals them out to **recovery workers**: up to 64
   survivors that do not seem cut off.
4. Each worker claims its rows (`tabletgroup.Open`). The workers share out the log's segments (`replay`): each is read once, and
   sorted into compressed runs for each tablet. A worker fetches its runs in log order, and collects them in memory of
   their own, so its writers never wait for room.
5. When the log ends, or that memory is short, a tablet's recovered edits are merged into one slice and committed with its place in
   the log. With the last slice the row is pointed to the worker's own log, and the tablet serves. If the worker dies first,
   the row still points to the first log, and the next worker goes on from the last slice.
