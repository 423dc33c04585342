# Why the siege test failed on a busy machine

## Problem

`e2e.TestThousandsThatNeverRead…` ([076](076-callers-that-never-read.md)) requires that honest clients finish a write and a read in 12 s, while 4,000
connections send and never read. On a busy machine it failed with "Bigtable: nothing got through". [285](285-tests-that-fail-by-chance.md) put that down to the machine.
On two shared cores we timed each honest call and took a profile. No honest call failed; they were only slow, for two reasons in the server.

1. **The kernel hid that a client was not reading.** It takes up to 4 MiB into a socket's send buffer. So the server computed eight chunks of each hostile scan before
   a write blocked and the budget could see a stall. That was 43% of its CPU time. 130 goroutines were packing scans at once, and each step of an honest call waited behind them all.
2. **The gateway's known callers became strangers one hop later.** The gateway calls its server over the native protocol, and each hostile read that it cuts off
   closes one of those connections. So an honest call mostly got a new one, and the server queued it behind 1,400 hostile writes. With the first cause removed, a Bigtable
   write still took up to 4.4 s, while a whole native round took at most 0.8 s.

## Options

Honest rounds in 12 s. Each pair of rows ran in turn, at a load average of 100 to 135 on 32 cores, so compare only within a pair.

| cores | | Bigtable rounds | native rounds | runs that failed |
| --- | --- | --- | --- | --- |
| 2 | before | 1, 1, 0 | 7, 8, 3 | 1 of 3 |
| 2 | `TCP_NOTSENT_LOWAT` alone, at 128 KiB on every socket | 7, 3, 4 | 37, 19, 18 | 0 of 3 |
| 2 | before | 0, 0, 1, 1, 1, 1 | 0, 2, 4, 7, 7, 4 | 2 of 6 |
| 2 | **both changes** | 5, 6, 2, 3, 5, 6 | 18, 18, 11, 12, 17, 20 | 0 of 6 |
| 32 | before | 41, 33, 71 | 190, 109, 174 | 0 of 3 |
| 32 | **both changes** | 122, 252, 328 | 147, 283, 340 | 0 of 3 |

We did not build two pools in the gateway, one for known callers: it needs two clients, each with a location cache, and the first call on each new connection would still be a stranger's.

## Choice

- A connection gets `TCP_NOTSENT_LOWAT` of 256 KiB when it first carries a client's answer of several chunks. Short scans make no extra system call, and traffic between
  nodes is as it was, because we could not measure that on separate machines. A bare stream of 512 KiB chunks on loopback ran at 2.6 to 2.7 GB/s with the option, and 2.5 to 2.7 without.
- The gateway's pool begins each connection with an empty call. That costs one round trip for each new connection, and needs nothing new of the server.

The test is unchanged. Each cause has a test of its own in `internal/rpc`.

## What is left

The attack comes at a fixed rate, and runs on the same cores. On a share of one busy core, all six runs failed, with the first change and without; we did not repeat that with both.

The peak of 1,864 MiB in [060](060-bugs-found-by-fault-tests.md) did not come again: over 50 runs stayed under 1,300 MiB, where 1,728 are allowed. When we gave a fifth of
the old server's threads the lowest priority, it reached 1,413. That fits a garbage collector whose threads are kept waiting while others allocate 1 GB a second, but we have not shown it.

## Wrong guesses

- That the honest calls were refused or evicted. They returned no error before the test's deadline.
- Our first version made the empty call while dialling. A pool dials only 16 connections to a node at once, so in a flood an honest call would have waited for the others' round trips.

## It came again (B104)

At ca8b57a the test failed once in `.ci/run test`, beside the simulation: the server took 4,224 MiB, and an honest round waited 2.8 s. The test is unchanged.

Repeats of the test on a busy machine did not show it, at that commit or at 7b6468c: every peak was under 1,300 MiB. One trace of the garbage collector at each commit shows the same live heap, about 700 MB,
and the same allocation, about 1 GB a second. The excess of 3 GB is 2.8 s of that, which again fits one collection that was held up. That has not been shown, and a regression has not been ruled out.

**Cause.** The budgets bound what is live, and only Go's collector bounds the garbage. It slows those who allocate, but stops doing so when it seems to use half of the
processors' time. It counts a quarter of all the cores as its own while it marks, and leaves idle cores out of the total. So on 32 cores one long collection is enough.
We showed that in a small program with the server's limit, 700 MiB that take seconds to mark, 1 GB of allocation a second and `GOMAXPROCS=32`. The runtime reported its limiter on,
and the heap passed 4,500 MiB within one collection. We could not make the server itself do it again on three cores: with starved threads, busy loops, or the server or its peers stopped for 2.8 s, it stayed under 1,250 MiB.

**Fix.** `budget.Heap`: clients' large requests and answers measure the heap, once for each MiB. If it is 96 MiB over the limit, they wait for a whole collection, and
a request is refused after 0.8 s. What that collection leaves is live, so the limit is raised to it until the heap has shrunk. With that, the small program peaked at 1,505 MiB.

**Test.** `TestBugHeapRunsAwayFromAHeldUpCollector`, `TestBugLargeCallsOutrunTheCollector` and `TestBugLargeRequestsOutrunTheCollector`.

**Cost.** Large calls stall for as long as such a collection does. Small calls and new connections still allocate meanwhile.

**Second review.** A gateway's write was `ABORTED` after those 0.8 s, which Python's client does not repeat. It now waits: see [B99](bugs/599-b99-the-gateway-refused-at-the-first-pushback.md).
