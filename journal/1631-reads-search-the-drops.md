# A read searches its tablet's drops, and lists still wait for rewrites

## Problem

`Client.DropRows` of many single keys is 5 to 85 times slower than when it made row deletes ([1540](1540-the-check-of-erasure-and-export.md)). Timing each call shows why.
A tablet that has over 32 KiB of dropped ranges takes no more until it has been rewritten. So one call in four or five of 100 keys, and every call of 1,000, waits for a rewrite of the whole tablet.

Meanwhile each read looked at every range, of which a list leaves up to 11,000. A multi-get did so for each key.

## Options

All were timed on six cores of a busy machine. The drops are from a table of a million rows of 100 bytes, in one run each.

| option | by itself |
| --- | --- |
| **The first read after a change sorts the ranges, and reads search them** | `BenchmarkGetAmongDrops`, with 10,000 ranges, in µs: 993, 430 and 1,402 to 11, 10 and 16. |
| After a long list, later drops may fill 512 KiB before they wait ([patch](1631-lists-pile-up.patch)) | 10 calls of 1,000: 10.9 s to 4.8. But 30 calls of 100: 5.8 s to 7.6. With disks in memory: 10.6 to 4.5, and 7.3 to 8.5. |
| A rewrite keeps a partition's index, and its block, from one range to the next | Not built. Parsing indexes again is a ninth of such a rewrite. |

## Choice

The first. The second gains only for long lists, and makes the catalog's rows up to sixteen times larger. **The drops themselves are as slow as they were.**

A read whose range has no end, such as a page, still copies the drops that lie after its start.

## Wrong guesses

- That a call which need not wait for a rewrite is quick. Calls of 100 keys took about 400 ms once the ranges had piled up, and not 50. We take that to be the tablet's rest of nine times its pause, which grows with its row, and beside a rewrite.
- That a single drop has become much dearer ([1473](1473-record-of-patterns-and-cold-scans.md) had 1.6 times). With `tern table drop-rows` on a flushed table, the nodes' CPU was 1.32 and 1.03 times that of 5206ee07, in two pairs of runs on a busy host.
  The larger part of the rise was the master's, which now writes the record twice.
