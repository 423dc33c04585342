# B1081: long reads starved on full cores

## How it showed

In two runs of [the promise check](../1555-the-check-of-the-promises-after-the-speed-work.md) on full cores, scans of whole tables missed their deadlines for minutes.
Those runs were not repeated. The causes below were found in the gate, and shown by the fake clock.

## Cause

- The background got a 32nd of what *each* other flow did. Beside ten flows that was 0.1% of the cores.
- One stint that the kernel had interrupted, charged 32-fold, kept it out for seconds.
- A stint began when the core was granted, and not when the goroutine went on. If that took half a millisecond, the read got 256 cells further, and paid for the wait.

## Fix

The background goes last, unless it has had less than a 32nd of the cores, or no turn for 200 ms. Then it goes first. A stint begins when its goroutine goes on, and the background pays only for that.

A cap of 2 ms on what a read's stint costs was tried too. It showed no gain, and would let dear filters take the idle reserve.

## Test

`admit.TestBugManyFlowsOrOneDearRequestStarveTheBackground` and `admit.TestBugALongReadPaysForWaitingAndGetsNowhere`.

## Cost

One more hold of the gate's lock for a request that lets others go first.

A long read on an overloaded server is still 32 times slower than on an idle one. With two cores that also ran eight busy loops and a surge of short scans,
a count of two million cells took over 10 s with the old program, and with a build that had only the third cause mended. The whole fix was not timed so.
