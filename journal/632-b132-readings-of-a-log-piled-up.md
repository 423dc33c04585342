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

It has had none.
