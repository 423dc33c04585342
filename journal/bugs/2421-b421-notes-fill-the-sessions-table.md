# B421: Notes for an absent standby fill the table of sessions

## How it showed

An independent test of clients and connectors ran a bridge with an absent standby on a table that keeps only the latest readings, under a size limit of 4 MiB. The bridge exited, and did so again at each start.

## Cause

The table of sessions has the same limit, and a note for each message lasts 7 days.

## Fix

None yet, but the error now names the cause and the cure. Without a limit, any writer could store without bound. To go on without notes would let the standby undo corrections, and a full table takes no record that its notes have a gap.

The bridge could give the standby up, and delete its notes. But the limit goes by measured files, so it would wait for a compaction that its token cannot ask for, and the standby could no longer use its queue. That choice is left to a person.

## Test

`ingest.TestBugNotesForAnAbsentStandbyFillTheTableOfSessions`, which is expected to fail.

## Cost

None.
