# B1123: stalled scans keep flushed memtables outside every budget

## How it showed

An independent test of the limits wrote 100 MB a second to a tablet, and every 0.4 s began a scan of it that took one row. A server that may take 2,016 MiB took 3,965, and ten times the CPU.

## Cause

A scan keeps its snapshot of the memtables while it waits for its caller, which may be for a minute. Memory leaves the budget when it is flushed or packed, whoever holds it. So nobody was short of room, and nobody was cut off.

## Fix

Answers of more than one chunk are watched, four times a second. All that scans hold outside the budget has been freed since the oldest of them began. So those since which at most 128 MiB was freed are left alone.
The others may hold 128 MiB between them, and beyond that the stalled ones are cut off, newest first. Clients go on from where they were. The oldest is never cut off, so even a wide row gets through to a slow caller.

An independent test of that fix had two HTTP clients read an old row of 60 MB slowly, from a busy tablet. One was cut off for good, since an HTTP answer cannot take back half a row.
Such a scan has no use for the memtables. So a scan of one range that found nothing in them now lets go of them before it first waits, and is never cut off for them.
It was also the older of the two: age went by what had been freed, and they tied. Age now goes by order, and scans of a tablet that tie count once, since they hold the same memory.

Two simpler ways were rejected. To keep a flushed memtable in the budget would make writers wait for readers, and misses what packing leaves behind.
To cut off every stalled scan after so much has been freed would hit the scans of idle tablets on any busy server.

## Test

`tabletserver.TestBugStalledScansKeepFlushedMemtables` and `memtable.TestASnapshotKnowsWhatItHoldsOutsideTheBudget`. `tablet.TestAScanLetsGoOfMemtablesThatItHasNoUseFor` has the last part. Only the case that found it joins them on a real server.

## Cost

A read loads one more counter, and a long answer takes a mutex twice. Scans that share a memtable across a packing each count for all of it, so some are cut off sooner than they need be.
A slow reader of rows that are being written can still be cut off within a wide row, which fails an HTTP answer.
