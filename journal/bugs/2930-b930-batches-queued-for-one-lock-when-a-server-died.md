# B930: a client's batches queued for one lock when a server died

## How it showed

In the promise check's seed 120002, a server was killed during a surge, on a machine whose load average was about 400. 51 calls had not returned 2 s after their contexts ended (P21).
The stacks had 547 batches in `locate.Map.FindAll`, and 6,560 of their goroutines waiting for the map's lock.

## Cause

A batch looks up its doubtful rows with up to 32 goroutines. Each took the lock exclusively for each row, though nearly all find that the row is known by now, or join a look-up in progress. The code is older than the windows.

## Fix

Those two cases need only the readers' lock. That shortens the queue, and starved cores can still make a call late.

## Test

`locate.BenchmarkBatchesMeetADeadServer`: 61, 66 and 76 ms before, and 54, 42 and 35 ms after, in turn on ten crowded cores. No test fails without the fix, since it changes only speed.

## Cost

A caller that does begin a look-up searches the map three times, and not once.
