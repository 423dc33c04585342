# The second bottleneck: waking up

## Problem

With scans cheaper, a profile of all seven processes had **43% in the kernel**, and most of that in switching threads. A batch
is three requests; each is three appends; each of those wakes a goroutine to write and another to sync. Every scan wakes three
storage nodes to ask about the fence. On a virtual machine a wake-up costs as much as dozens of rows. The same rows cost 1.5 µs
each when queues are full, as in the fill, and about twice that when they come one batch at a time.

## Options

The runs of [101](101-scans-of-the-buffer.md), continued. Each row adds to the one before:

| | CPU s per million | batch p50 |
| --- | --- | --- |
| before | 5.21 | 5.9 ms |
| after sending a batch's record, wait 2 ms for more | 5.09 | 5.6 ms |
| ask two nodes about the fence, and the third only if one is late | 5.01 | 5.5 ms |

These are single runs, and differences of 2% are within their noise. Waiting 4 ms, and giving storage nodes or servers fewer
threads, showed nothing beyond it. With six threads a server fell behind.

## Choice

Both, for small gains. The wait applies only after records of 2 KiB or more, and only if another record is outstanding. So a lone
writer, and those who send single rows, never wait for company. It costs elsewhere: at low rates on an idle machine a batch's
median is about 1 ms longer (3.7 against 2.7 ms at a million a second).

**Confirming reads** is what rule 2 costs. Its two ends were 3.8% of all CPU in the profile below, plus their share of the
scheduler. Trusting the lease alone would save that, and let a paused server answer wrongly.

## Where the CPU goes now

At 2 million readings and 5,000 scans a second, 4.3 s per million in all:

| stage | ns a reading | its floor, and what stands between |
| --- | --- | --- |
| scans, at the server | 1,100 | 170 bytes sent, about 50 ns. The rest: decoding the keys of each block, counting rows, and the rows still in buffers. |
| scheduler and its monitor | 810 | none |
| sockets, outside the log | 330 | two calls for 333 rows, and one for a scan |
| write: decode, check, route, copy | 470 | decoding and one copy, about 70 ns |
| log: send, write and sync three copies | 500 | 87 bytes, and one sync on each node for each group |
| sorting buffers | 110 | |
| flushing | 330 | encoding, about 70 ns. The rest is mostly cache misses. |
| sorted files: sending, storing, deleting | 230 | 49 bytes for each time that a row is written |
| confirming reads | 160 | two messages for each scan |
| garbage collection | 180 | |

Merging had hardly begun in that profile; over a whole run the total is 4.5. **The goal of 3.6 to 4.1, a tenth of HBase's, is missed.**
No one stage is the cause. A thread for each core that polls its sockets would remove the second row, and Go does not offer that.

## Wrong guesses

That gathering would save far more: it should cut the syncs by over half. Under load the storage nodes were already covering several
records with each sync.
