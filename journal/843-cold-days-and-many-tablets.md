# Cold days and many tablets: what did not pay

## Problem

A cold day took 2.5 to 4.6 reads from storage, where one would do. With 2,000 tablets on a server, appending a row cost 980 ns, against 220 with few.

## Options

**Merge sooner.** Small slices were merged two at a time up to 768 KiB, not four at a time up to 256. One run each, on four cores, of
`--cold --tablets 900 --devices 10050 --rate 360000`, which has the usual devices in each tablet:

| | as it is | sooner |
| --- | --- | --- |
| CPU s per million | 9.3 | 10.0 |
| storage nodes' reads, and asking for them | 8.7% | 7.2% |
| compaction | 1.5% | 2.8% |
| bytes written for each byte ingested | 2.01 | 2.59 |

**Merge when reads have paid for it,** as a memtable does with its runs. Not built. A tablet gets about 22 scans between flushes, and a read costs as much as merging 16 KiB.
By that arithmetic it would spend on merging what it saved on reads.

**Ask a node for several ranges in one call.** Not built. It helps only where every node has every file, as in the benchmark's cluster of three.

**Append to one arena, and sort rows out to tablets in bulk.** Not built. Each row would be copied twice, and every reader, flush and split would have to drain the arena first.
Counting cache lines, it would go from 14 for each row to 8.

**Put what an append needs side by side.** That goes to 9, by moving fields. `BenchmarkApplyToManyTablets`, in turn on a busy machine: 414, 401 and 467 ns before, and 376, 445 and 412 after.

## Choice

Only the last, whose gain is within the noise. **A cold day still takes more than one read.** No stage of the run above stands out: scans are 18%, the scheduler 14%, writes 11% of which
appending is half, syncs 10%, storage nodes' reads 6%, packing 5%, and flushing and merging 4%.

## Wrong guess

That reads from storage were half of a cold scan because they were many. Fewer of them must be bought with rewrites, at about the same price.
