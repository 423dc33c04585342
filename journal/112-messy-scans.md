# Why a messy day was slow

## Problem
An idle scan of a `--messy` day took 10.8 ms at p50. Profiles showed three causes.

1. One reading in fifty comes late, and so lies in a newer slice. That cuts each stored block of a hundred rows into short spans.
   One under a third of its block was decoded and encoded again by the server, and two longer ones had the block sent twice.
2. A chunk was sent at 512 KiB after compression, which a day never reaches. The client began only when the server had finished.
3. Runs and groups were decoded an item at a time, and the check for versions compared every cell's row key and qualifier.

## Options
On a shared machine. For the third, in ns a row, the median of twelve short runs in turn:

| | decode | encode |
| --- | --- | --- |
| messy, stored | 395 to 308 | 802 to 636 |
| messy, a batch | 301 to 205 | 518 to 358 |
| tidy | 25.4 to 25.6 | 60.7 to 60.8 |

For the first, the servers' time in reads fell from 13.5 to 9.1 s in a profile of 4 s. The second was not timed by itself. All
together, once each, with 3,000 devices, `--buffer-bytes=256MiB` so that most rows are in files, and 300,000 readings a second:

| | idle scan p50 / p99, ms | scan p50 / p99, ms | CPU s a million | stored bytes a reading |
| --- | --- | --- | --- | --- |
| before | 10.8 / 18.4 | 11.2 / 28.3 | 25.2 | 37.5 |
| after | 5.5 / 8.4 | 6.4 / 14.0 | 19.5 | 37.5 |

The second row also has the changes made meanwhile to the log, the cache and flushes.

## Choice
A part with an empty block stands for the last block that was cut short, so the client keeps two blocks and decodes each once. In
a long forward scan a stored block is sent at its first span, however short. Chunks go by their decoded size. No stored byte changes.

The price is a rule in the protocol that both ends must keep, one block decoded in vain at the end of some scans, and more and smaller
chunks in a long one.

A third of the headline's bytes is 390,000 of these rows a second. Two runs at that rate, on cores that others were using, took
under eight cores and missed both limits by far (scan p99 of 146 and 582 ms). At 300,000 the scans miss too. What is left is mostly the
client's: it decodes a day on one goroutine, and a third of a block's decoding was zstd even before these changes. The server still
decodes each block that holds a late row.

## Wrong guesses
That decoding was the main cause. Making it a quarter faster left the server decoding and encoding most of a day that it need not have touched.
