# B751: the first reads after a stall waited for its whole backlog

## How it showed

Every sync took 3 s, while 3,000 batches of 41 rows a second were offered, and nobody read. Seven seconds into that, reads began of another table, which nobody wrote. They took up to 3.1 s, and 3.3 s in another run. With no backlog they took 13 ms. The bug was in no release.

## Cause

Only reads had given-up writes indexed ([B620](2620-b620-a-short-burst-stopped-a-server-for-good.md)). So the first read found all that the stall had gathered, and every read of any table was refused until the index had caught up.

## Fix

While any record is not durable, a timer does every 250 ms what a read would. So a server without readers does no more than one with four reads a second, and a read finds only the last 250 ms left to do, if the indexing keeps pace. The timer also lets go of records whose calls ended early, on a server that has become idle.

A read of a table that has no change waiting for the index does not wait for it at all.

A heap and an index for each table would also have spared a table that is written a little. They need a sweep of idle tables, and a feed of cancellations for each.

In the same test, side by side with the old program, the slowest read took 35 ms.

## Test

`TestTheFirstReadAfterALongStallFindsTheBacklogIndexed` and `TestAReadDoesNotWaitWhileOtherTablesAreIndexed`. Both fail without the fix.

## Cost

A record changes a count in a map twice. A busy server sets a timer four times a second. Given-up rows are indexed even if nobody ever reads them: after a burst into a stalled log with no readers, the server had caught up 4 s after the stall, and 3 s after it without the timer (one run each).
