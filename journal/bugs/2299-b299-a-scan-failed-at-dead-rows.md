# B299: a scan could not pass a long stretch of deleted rows

## How it showed

An independent test of backups deleted 100 rows of 900 KB in a slow bucket. `tern scan` failed after 75 s.

## Cause

An answer could end only at a live row. So the client saw no progress, broke the call off, and began again at the same key.

## Fix

A merge that has yielded nothing for a second yields a mark, which names the row that it has reached (`block.Patience`). A scan's answer or a reduction ends there, and the client goes on from it. The mark is a delete that hides nothing, so the merge of an earlier rule version hands it up as any cell.

Ending the inner merge with an error was considered. The outer one would then have had to stop its other layers at that key.

An independent test of the first fix found that each key of a multi-get began with new patience, and that each rule version doubled the time to a mark. Both are mended, and `mergeiter` has a test for each. A second test found the first fault again in nested merges. The first cure for that gave all levels one patience, and the model's scans never ended.

One row is still read in one answer, however many dead cells it has: see [B518](2518-b518-one-huge-dead-row.md).

## Test

`sim.TestBugAScanCannotPassALongStretchOfDeletedRows`. The tablet's test against its model also makes every scan with no patience, and resumes it at each mark.

## Cost

One small allocation for each read. A scan of live cells does not read the clock for it.
