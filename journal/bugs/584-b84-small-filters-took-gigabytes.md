# B84: A few small filters took gigabytes

## How it showed
Four reads of one cell, with a filter of a hundred parts, took a server to 4,808 MiB where 1,728 are promised.

## Cause
Each list of picks had a limit, and so had the output. But every level of a filter has its own lists, and each of 512 calls its own filter.

## Fix
A program charges its call's account ([587](587-b87-reads-held-memory-that-no-budget-counted.md)) for its steps, patterns, lists and output, before it allocates them.
All its lists together may have 16 million picks, which is 256 MiB. A filter that needs more is told to interleave less.

## Test
`TestBugFilterMemory`, `TestBugFilterSwellsPicks`, `TestBugFilterSwellsCopies` and `FuzzCallsAreChargedForWhatTheyHold`.

## Cost
A row of two million cells can no longer pass a filter whose interleaves and conditions nest more than three deep. Filters that need much memory wait for each other.

## Second review

Its three `TestBug` tests fail at b563722, with 3,461 to 4,804 MiB, and pass now with `GOMAXPROCS=32`. The code was read, and no new filter was tried.
