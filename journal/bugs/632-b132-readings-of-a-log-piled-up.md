# B132: Readings of a master's log piled up

## How it showed

In a review of [B114](614-b114-old-masters-used-a-term-again.md), 20,000 requests to `/tern/entries`, each for another index, left as many goroutines after their callers had gone.
A sound member's comparison of logs then timed out. No release has that path.

## Cause

A reading outlives its request, so that the next comparison can use it. Readings take turns, and only the results that were kept had a limit.

## Fix

At most 16 readings wait or run. A request that needs another is refused. Its comparison fails and is made again, so it passes neither for a fork nor for agreement.

## Test

`etcd.TestBugReadingsOfTheLogPileUp`, which failed three times of three without the fix.

## Cost

None in ordinary use. A caller that keeps asking can still hold up comparisons while it does. With TLS it needs a node's certificate.

## Second review

The count of readings did not leak. In a throwaway test with three etcd members in one process, 32 callers made 6,400 requests and gave each up within 5 ms. They asked for indexes that were zero, malformed, in the log or far past its end.
The count never passed 16, and went back to zero. With all 16 held up, another member's comparison ended with an error, and with no verdict. That error speaks of invalid JSON, since the caller does not look at the status.
That test and `etcd.TestBugReadingsOfTheLogPileUp` passed twice. Without the fix, the latter failed in one run, with 1,999 goroutines left. The race detector was not used.
