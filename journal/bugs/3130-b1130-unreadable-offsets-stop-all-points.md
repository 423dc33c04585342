# B1130: one table's offsets stop its backups, and the points of all

## How it showed

An independent test of the operator's tools took the bucket from a tiered table that Kafka fed, and restarted its server. The table served. But `tern backup create` had no answer in 70 s,
and the off-site copy, in another store, got no point for any table.

## Cause

Both read `TABLE.kafka-offsets` first, whose file was [in the bucket](3129-b1129-bridges-stop-without-the-bucket.md). They did without offsets only if those were damaged, and otherwise waited for ever.

## Fix

That table now stays on the storage nodes. And a copy gives a read 5 s. If that fails it waits until the offsets' table is served, as a point must in any case, and tries once more. Then it goes on without them.
A plain timeout would have cost a point its offsets at each slow recovery. The 5 s halve for every 32 tables that have used them up, so that many such tables do not outlast a round.

To fall back on the last point's offsets was rejected. A person may have moved the group back since, and the restored bridge would skip messages.

## Test

`sim.TestBugOffsetsThatCannotBeReadStopAllPoints`, and `sim.TestAPointWaitsForOffsetsWhoseServersAreDown` for the other side.

## Cost

While a table's offsets cannot be read, each point takes 10 s longer. Only the master's log and events say that it lacks them.
