# B89: One locked row stopped all writes on its server

## How it showed
While a slow predicate held a row, a write of 64 MiB to that row kept a small write to another table out for 15 s. And users whose additions shared a call with one to the locked row got no answer.

## Cause
The wait for a row had no limit unless the call also had plain writes. The waiter kept its share of the room for writes, its place among the updates, and the other rows of its call.

## Fix
A client's write waits 0.4 s for its row, counted once for the whole call, and is then refused as busy. If the holder has had the row for longer than that, it is refused at once, so that its
retries hold no room either. The client sends only the refused rows again. The catalog's own transactions wait as before.

A predicate fails after 30 s of its own work. The error is final, or the client would send it again. Waits for storage do not count.

## Test
`TestBugSharedCallWaitsForAnotherRowsLock`, `TestBugRowLockStarvesServer` and `TestBugAPredicateHoldsItsRowWithoutEnd`.

## Cost
Writers of a row that is held for long lose their place in its queue, and a large write is sent more than once. A predicate that needs over 30 s cannot be used. Its caller may send one after another, and so still keep that one row.

## Second review

The refusal at once starved writers. If one caller's updates took a second each, nobody was waiting when it let go, so it always got the row again. Before the fix they had taken turns.
Now up to 16 small writes wait their 0.4 s even then, which gives each about an even chance at every release. `TestSlowUpdatesOfARowDoNotStarveItsOtherWriters` failed without that.
The price is that a call which is shared with such a write takes 0.4 s longer.
300 callers who incremented one row through a gateway got 49,818 answers, no error and that very sum. The slowest took 0.12 s.

The first two tests fail at b563722, and the predicate's test does not end without its timer.

**Still open.** A write whose call has over 256 KiB starves behind such updates: `lane.TestBugSlowUpdatesOfARowStarveItsLargeWrites` is an expected failure, in which none of eight got the row in five minutes.
To let it wait would hold the room that writes to other rows need, which was the bug. A place in the queue that outlives its call would cure it, and was not tried.
