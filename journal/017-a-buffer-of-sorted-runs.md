# A buffer of sorted runs

## Problem
Every row is put into a buffer and taken out again in order. The first trial measured 1,700 to 2,400 ns a row for a
skiplist. Writes are applied under the lock that orders the log, while dashboards scan the same buffer. We aimed at 250 ns.

## Options
The skiplist was not built again. What was built: writes append to an arena; each 2,048 cells are radix-sorted, outside the
lock, into a run of 24-byte entries that hold the 16 key bytes after the buffer's shared prefix; eight runs of a size are
merged into one. `BenchmarkFillAndDrain`, 500,000 cells with 80-byte values, on four cores shared with other work (so the
ranges are wide), in ns a cell:

| keys | insert, sort and drain | of which drain |
| --- | --- | --- |
| 800 devices and a time, binary | 269–344 | 102–119 |
| always rising | 214–289 | 64–75 |
| random, 16 bytes | 404–460 | 155–166 |
| text, 45 bytes, alike in the 16 that an entry holds | 657–836 | 200–212 |

Reading one device's 625 rows out of those 500,000 took 81 to 96 µs.

## Choice
That design. A run never changes, so a snapshot is a copy of a small struct and readers take no lock while they read.

A counter would make its reads quadratic, each passing all the old values. So when a run is made, any row with 16 entries
in it has its dead cells taken out, as far as the log is durable. Reading and then writing one row took 29 to 37 µs a time,
averaged over some 40,000. A family that keeps every version has no dead cells; there a reader must stop at the newest.

## Wrong guesses
- That sorting would be the cost. In the profile it was 7%, merging runs 10%, and fetching cells from the arena in key
  order 27%: each is a cache miss. We missed the target.
- That a loop which touches a batch of cells overlaps their misses by itself. It first read each cell's size to find its
  end, and waited for that. With fixed offsets, draining went from 144 to about 110 ns (merging began to gallop in the same change).
