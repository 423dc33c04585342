# The first bottleneck: scans of the buffer

## Problem

The baseline fills at 1.5 CPU seconds per million readings, and takes 6.9 with scans. A profile of a server at 800,000 a
second had 46% in reads. Two thirds of that went on rows that were still in the buffer: missing the processor's cache,
since they lie in order of arrival, and then being encoded. A row in a file costs the server a tenth as much, because its
block is sent as it is. With a gigabyte of buffers, much of a device's day was in them.

## Options

1. **Smaller buffers.** That costs merging for every table, scanned or not.
2. **Keep full buffers packed as blocks in memory.** A third kind of layer, and one more rewrite of every row. Not built.
3. **Flush a tablet early if it is being scanned.** Count the bytes that long scans take from its buffer, and flush when they
   have cost as much as the flush will.

The third, at 2 million a second for 25 s with 10,000 devices. One run each, on the EPYC machine, whose 12 cores are nearly
full at that rate. The share is of the buffer's size, which scans must have read:

| share | CPU s per million | scan p99 | batch p99 | files in a read | disk bytes per byte |
| --- | --- | --- | --- | --- | --- |
| never flush early | 5.48 | 215 ms | 1,511 ms | 4 | 1.35 |
| **0.5** | 5.21 | 49 ms | 54 ms | 12 | 1.44 |
| 0.5, with the changes of [102](102-waking-up.md) | 5.01 | 86 ms | 63 ms | 12 | 1.42 |
| 0.2, with those | 5.20 | 125 ms | 306 ms | 12 | 1.56 |

## Choice

The third, at 0.5. A table that is only written keeps its large buffers. In a later profile, at 2 million a second, reads were 26%.

It costs elsewhere: a scanned tablet has more slices and is merged sooner. Over a full run the disk takes 1.8 bytes per byte
(the baseline took 1.6, for two thirds as many rows).

More flushes also meant more misses, since the rows of a new file had to be fetched back from storage. So the writer now leaves
its blocks in the cache. In one pair of runs on a saturated machine that took the CPU from 6.1 to 5.5 s per million, and the peak
memory from 14.0 to 16.5 GiB: the cache now fills even if nobody reads.

## Wrong guesses

That earlier is better still. By the costs of a row, 0.1 looked right. But small flushes leave few rows of a device in each block,
and the server then decodes blocks that it could have passed on.
