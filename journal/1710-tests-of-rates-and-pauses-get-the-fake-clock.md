# Tests of rates and pauses get the fake clock

## Problem

Some tests of `test/clustertest` were right only on a machine that kept up. A flood had to reach the rate at which a tablet splits. A reader that stalled for 2 s looked absent, and its tablet was merged.
Callers had half a second to hear that a server had left, and a refusal had to come within 2 s. One test took 62 of its 120 s. These were found by reading: none failed in our repeats.

## Options

| option | cost | what it leaves |
| --- | --- | --- |
| Longer limits | None | Looser tests, and a rate cannot be waited for |
| `testkit.OwnCores` | Eight cores idle for each | A stall of the whole machine still fails them |
| Rewrite each for `test/sim` | About 100 lines each, and a reader to check each | Helpers exist twice |
| Run the same rig in a `synctest` bubble, on the simulation's network | One helper of 46 lines | These tests no longer meet real sockets or, in CI, several threads |

## Choice

The last: `onFakeClock`. The disks and etcd of that rig were in memory already, so only the network had to change. Nine tests moved, and no step or limit of theirs changed. The package's other tests still use sockets and threads.

- Each passed with 100 seeds, once under the race detector, and three times on Go's own runtime.
- With no handover at a stop, the test of stopping servers failed 3 seeds of 3. With merges that ignore use, so did the test of small neighbours. No fault was planted for the other seven.
- The catalog's test takes 2.3 s in place of 62.

Three tests that need the simulation's own parts went to `test/sim`: the idle tablet ([B378](bugs/2378-b378-an-idle-tablet-is-measured-amid-noise.md)), pushback ([B1160](bugs/3160-b1160-a-status-came-from-several-reports.md)) and `TestBugWaitingWritesShutOutHealthyTablets`.

The tests of a server's heap in `test/e2e` measure one process, which a bubble cannot. They now read the heap and the memtables in one scrape.
The test of the block cache leaves the memtables out of its difference: between its two readings the catalog's went from as much as 1.15 MB to nothing, and its slack is 1 MiB. That could hide an excess, or pass for a cache that had not filled.

## Wrong guesses

That a faithful copy of `TestBugWaitingWritesShutOutHealthyTablets` would guard its bug. With the gateway's `fairWait` raised from 0.9 s to 30 s it still passed: with the default lease, a frozen server is now replaced too soon.
The test therefore has a lease that is waited out. Its write takes 0.47 s, and 4.7 to 4.9 s with the planted fault, against the same limit of 2 s. We did not plant that fault for the old test, which had the default lease.
