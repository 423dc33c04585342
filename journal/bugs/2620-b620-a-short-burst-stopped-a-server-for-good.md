# B620: a short burst stopped a server for good

## How it showed

A server with two cores carried 400,000 readings and 1,000 scans a second. It was offered 3,000,000 readings a second for 5 s, and 70 s later it answered nothing. A pause of 3 s did the same once, with no overload. 0.1.0 recovered in 5 s.

## Cause

The fix of B235 made a read wait for given-up writes to its rows. To find those, every read walked, twice, all writes under way, and every row of each whose terms had run out. Terms run out after about a second. So once the server was a second behind, each read cost a million comparisons, the walk took 61 to 73% of the CPU, the log's goroutines starved, and the writes that it walked never ended.

One cancellation did half as much harm: every read then asked the guard about every write under way. Each write whose call ended early also kept a goroutine, which woke at every sync.

## Fix

The new package `tabletgroup/commit` ([1100](../1100-the-commit-step-is-a-package.md)) tracks only records that have passed their check, since a write that has not can never land once it is given up. They wait in a heap, by the end of their terms. A cancellation finds its record by name, through a feed from the guard. The rows of a record that is given up enter an ordered index once, and a read searches that.

A read does at most 2,048 steps of indexing. If more are due, one goroutine does them, and reads wait for it for up to 250 ms.

Of the same kind: while drops waited for their senders, each written cell was compared with every one of their ranges under the commit lock. That is a binary search now. And a client walked its whole queue for a server, and allocated room for all of it, for each call that it made and each part that it withdrew. The queue is a linked list now, and a call passes over at most 256 parts (`TestMakingACallDoesNotWalkTheBacklog`).

These were read and left. An attempt names all that its sender has abandoned at that server, which the promise needs; they are bounded by the calls in flight, and go at the next answer. A write waits behind each place that others hold on its rows. Every advance of the log wakes all who wait for it.

With the fix, the server carried its first load again 5, 6 and 7 s after the burst, in three runs. Under 500,000 readings and 1,250 scans a second with 1,024 batches under way, it had caught up 8 s after a pause of 3 s, and 4 s after such a pause of two storage nodes (one run each).

## Test

`TestTheWorkOfAReadDoesNotGrowWithTheBacklog` counts steps beside 20 and 4,000 given-up writes. `TestCommitsAndReadsAgreeWithAModel` compares each read's wait with a model that looks at every change. `TestAReadWaitsForAWriteThatIsGivenUpBetweenItsCheckAndItsAppend` covers the one record that has passed its check and has no position yet.

## Cost

A record takes the index's lock three times, where a write took it twice, and allocates nothing for it (`TestACalmWriteAndReadAllocateNothing`). A given-up row costs a node of about 80 bytes and a copy of its key, until it is durable.

A change that a read has seen given up stays so, even if a renewal comes later. Reads of its rows then wait for an outcome that its caller is waiting for too.
