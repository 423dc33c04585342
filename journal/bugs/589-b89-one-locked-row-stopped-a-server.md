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

## Large writes

A write whose call had over 256 KiB starved behind such updates, since it never waited at the moment of a release. In `lane.TestBugSlowUpdatesOfARowStarveItsLargeWrites` none of eight got the row in five minutes.
To let them all wait would hold the room that writes to other rows need, which was the bug.

**Fix.** On each server, one such write in every 4 s waits its 0.4 s. The first that asks is still refused at once.

**Cost.** While large writes try for a row that is held for long, they hold room for up to a tenth of the time (`TestLargeWritesWaitForAStuckRowATenthOfTheTimeAtMost`). Other writes can then wait 0.4 s for it.
The turn is a chance, and no place in a queue. It succeeds only if the row is released within those 0.4 s, so behind updates of many seconds each, a large write can still reach its deadline first.

**Second review.** The test of the fix fails without it. But the bug was still open for slower updates. One writer with a deadline of a minute tried 200 times behind each kind, on a fake clock. So many missed it:

| each update takes | 1 s | 2 s | 3 s | 5 s | 10 s | 25 s |
| --- | --- | --- | --- | --- | --- | --- |
| a large write | 0 | 1 | 29 | 18 | 101 | 200 |
| a small write | 0 | 0 | 0 | 0 | 0 | 51 |

## Places that outlive their calls

**Cause.** A write waits for 0.4 s at a time, and lost its place in the row's queue with each refusal.

**Fix.** A write that a slow holder keeps out leaves a place at the row (`lane/places.go`). When a holder lets go after 1 s or more, only the writes that have a place get the row, each once.
Those that are kept out meanwhile form the next round. A place is known by a hash of what the write does to its row. So it needs no change of protocol,
and works for old clients, through gateways, and when the slow updates come from the same client. A place only refuses writes, and never lets two hold the row.

**Test.** `lane.TestBugVerySlowUpdatesOfARowStarveItsLargeWrites` has lost its mark. Its writes now have a fingerprint, and its slow caller pauses 1 ms when it is refused, since that now takes no time.
`TestAWriteWaitsForSlowCallersInTurn` counts how many slow updates go ahead of a write. `TestBugSlowUpdatesKeepLargeWritesFromTheirRow` uses a real client and server.
`TestThePlaceOfAWriteThatWasGivenUpLapses` tests the opposite.

**Cost.** After a hold of 1 s or more, the row's new writes are refused until those with a place have come again, which a client does within 0.75 s. If one was given up, that takes up to 1.5 s,
plus 1 s for each 8 MiB of its call up to 8 s. A write still waits for each slow update that is ahead of it.

With the rounds turned off, the first and the third test fail. With them the third takes 4 s of its 30.

**Third review.** The two tests of `lane` fail with the rounds turned off. The slow caller's pause of 1 ms comes only after a refusal, which it never met before, so the test is as strict.
64 callers wrote one row through a gateway, and the row was held for 2 s, eight times. No write failed, and they were back at their old rate within about a second.
But writes that were refused passed the lock on without resetting its age. If they overlapped for a second, that passed for a slow hold, and began the next round. `TestBugRefusalsAtAHotRowBeginOneRoundAfterAnother` failed before.
A call's place is that of its first write to the row. If that write comes again behind another, its place lapses unused.
