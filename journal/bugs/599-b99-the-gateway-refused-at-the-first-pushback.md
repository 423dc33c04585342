# B99: The gateway refused writes that only had to wait

## How it showed

A tablet asked for 100 ms, and the write failed with `ABORTED` after 3 ms. On three cores, Python's default batcher lost 1,000 entries of 10,000 to `ABORTED` on a healthy cluster.

## Cause

The gateway did not wait out pushback, though its page said so. And a request waited only 0.8 s for room, while Python sends five of 20 MB at once, which go in one at a time. Python repeats no write that is `ABORTED`.

## Fix

All four kinds of write wait out pushback, and wait for room unread, for up to 30 s each or until just before their deadline. A write that must [make way](597-b97-waiting-writes-shut-out-others.md) gets `UNAVAILABLE`,
which stock clients repeat if the write has its own timestamps.

## Test

`TestBugPushbackIsNotWaitedOut`, `TestWritesWaitOutPushback`, `TestLargeWritesWaitForRoom`, `TestBugScriptPythonBatcherAborted`.

## Cost

Under overload a Bigtable client's writes are slow where they used to be refused. One that waits for 30 s, or finds 1,024 waiting before it, is still `ABORTED`.

## Second review

Attacked with tests in the fake clock, and four things broke. A read of 1,000 keys queued behind the waiting writes and was refused every time, and with 2,700 writes in flight
a small read took 0.6 s. Reads now have a reserve (`Budget.TakeSoon`), which costs up to 256 more calls and 4 MiB more of requests. And a write was still `ABORTED` within about a second in three places:
waiting for a place among the calls, waiting for the collector (B104), and making way before it was decoded. The first two now wait, and the third is `UNAVAILABLE`.
`TestWritesThatWaitForRoomKeepNoReadOut`, `TestAWriteWaitsForASlowCollection` and `TestAWriteThatMakesWayBeforeItIsDecodedIsUnavailable` failed without that.

The reserve and the queue of `Budget.Grow` (B87) were then attacked together: callers that take room in every way and give up at random left nothing held or queued, and none hung (`budget.TestNoMixOfCallersLeaksRoom`).
The wait of writes for a place among the calls was only read.
