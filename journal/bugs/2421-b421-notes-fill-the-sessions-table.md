# B421: Notes for an absent standby fill the table of sessions

## How it showed

An independent test of clients and connectors ran a bridge with an absent standby on a table that keeps only the latest readings, under a size limit of 4 MiB. The bridge exited, and did so again at each start.

## Cause

The table of sessions has the same limit, and a note for each message lasts 7 days.

## Fix

The notes are gone, since there is [one session for a topic](../1120-one-mqtt-session-for-a-topic.md). The trail alone could still fill a small table. So a bridge that finds it full drops the trails and goes on, and a writer may now drop that table's rows.

What was written while it was open:

> None yet, but the error now names the cause and the cure. Without a limit, any writer could store without bound. To go on without notes would let the standby undo corrections, and a full table takes no record that its notes have a gap.
>
> The bridge could give the standby up, and delete its notes. But the limit goes by measured files, so it would wait for a compaction that its token cannot ask for, and the standby could no longer use its queue. That choice is left to a person.

## Test

`ingest.TestBugAFullTableOfSessionsStopsNoBridge`.

## Cost

Until the trail has grown again, a killed broker's old queue is written again. The bridge warns of that.
