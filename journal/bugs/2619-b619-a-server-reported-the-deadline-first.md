# B619: the test of a siege took its own deadline for a failure

## How it showed

`e2e.TestThousandsThatNeverReadNeitherFillMemoryNorStarveOthers` failed once in CI, after 464 sound rounds: a write was told "may or may not have been stored: context deadline exceeded".

## Cause

The test was wrong. It ignores the error of the round that its 12 s cut short, and knew that round by `ctx.Err()`. But a server has its own timer for the caller's deadline, and its answer can come before the caller's timer has run.
Of 9,667 writes with deadlines of under 3 ms, 1,514 got that answer while `ctx.Err()` was still nil. None got it before its deadline.

## Fix

The test compares the clock with the deadline. Every error before the deadline counts as it did. The other tests of real time that excuse an error by `ctx.Err()` are ended by a cancellation, or allow for a deadline's error.

## Test

The same test. Its load, its 12 s and its limit on memory are unchanged.

## Cost

None.
