# B558: a count of many single keys timed out on slow storage

## How it showed

An independent test of the core gave up such counts after 100 s. Scans of the same keys ended.

## Cause

A count added nothing to the cache, so each of its ranges fetched the same footer, indexes and block again.

## Fix

A count spares the cache only for the last of its ranges in a tablet, which is usually the only one.
To hand just the decoded blocks from range to range was tried first, and the test still failed.

## Test

`sim.TestBugACountReadsABlockAgainForEachOfItsKeys`.

## Cost

A count of several ranges in one tablet uses the cache and the cores as their scan does.
