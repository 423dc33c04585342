# Tests that failed by chance

## Problem

Two of 4,012 tests failed in a whole run of 8f239e57. With so many tests, a rate of one in a few hundred is enough to spoil most runs.

## Options

- Run a failed test again. That would have hidden the two faults of the product below.
- Repeat the whole run. It takes 38,000 CPU seconds, and tries each test once.
- Repeat the cheap tests many times, and find the cause of every failure.

## Choice

The third. The 1,535 cheap tests were each repeated for about 6 CPU seconds, up to 150 times, with four and with eight threads, on crowded cores.
Two failed, and one more passed the 400 s that all its repeats were given. The costly tests, which start processes, were not repeated.

| test | rate | cause | change |
| --- | --- | --- | --- |
| `TestBugLookUpsTakeTurnsWhenTheCatalogHasManyCuts` | 5 of 30, and none of 100 with one thread | A batch's patience with a silent catalog ran from the batch's start. After 200 ms of prompt answers, its remaining rows could go to a doubted server. That cost a refusal, and no wrong answer. | Patience runs from the caller's last answer. 0 of 400. |
| `TestBugAPredicateHoldsItsRowWithoutEnd` | 3 of 60 | The predicate's timer began before its clock was read. After a delay between the two, the caller got a cancellation in place of the final refusal. | The clock is read first. 0 of 100. |
| `TestAFullBlockCacheTakesNoMoreHeapThanItsBudget` | once, and 0 of 18 | The failure's own message was lost, so this is inferred. 400 readings in a row showed that an idle server of 2,000 tablets holds 3 to 5 MB more for a moment, again and again. The test has about 2.5 MB of room below, and 3.5 above. | The median of five readings. The limits are the same. |
| `TestWritesThatWaitForAFrozenServerFollowItsTablets`, with `-race` | 6 of 300 | Go's race detector crashed, as in [061](061-faults-at-the-seams.md) (golang/go#78156). Only the simulation was guarded against that. | `.ci/run` gives one thread to every test that reaches `synctest` under the detector. Without it they keep their threads. |
| `TestMergedWritesAreReadBackAmongBusyRowsAndCancellations`, with `-race` | With four threads on half a core, 10 of 10 had no end in 45 s: four at 8f239e57, four without 5dccf7a5e, and two with it | The gateway's reader started a goroutine for each write that was already cancelled, 16 at a time. Callers who cancel do not slow down: they made 970 calls a second, and it read 660. After 40 s, 1.3 MB lay in the socket, ahead of the answers to its pings. | The reader ends such a write itself. 0 of 41, in 3 to 30 s. In 20 more runs, samples of the backlog were at most 16 KB. On the most crowded cores the test still took up to 41 s, and four runs were cut off at 25 s. Cancelled reads still get a goroutine each. |

## Wrong guesses

- That a flush of the catalog had met the reading of the heap. The passing allocations go on when nothing flushes.
