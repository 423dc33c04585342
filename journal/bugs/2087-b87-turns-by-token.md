# B87: a token's slow filters kept others from very large rows

## How it showed

[The first fix](587-b87-reads-held-memory-that-no-budget-counted.md) left it. With sixteen slow reads under way, another token could not read a cell of 32 MiB for as long as they went on.

A reading of the code also found that a predicate's 30 s were plain elapsed time, so crowded cores or a pause failed an honest conditional write for good.

## Cause

One call at a time may take more memory than the budget has. That turn went to whoever had waited longest, and a call waits only 0.8 s.

## Fix

A token that is refused has a claim, which its retries renew, and the turn is kept for the oldest claim. One waiter for each token would not do: a client is away between its attempts.

A predicate is now timed by the code that times a read's filter, and its own timer is gone.

## Test

`e2e.TestBugManySlowFiltersKeepOthersFromLargeRows` has lost its mark. `budget.TestBugATokenWithManyCallsKeepsTheTurnOnTop` and `tabletserver.TestBugAPredicateAmongManyFiltersFailsForGood` are quick.

## Cost

A read of a very large row can still wait for one turn of each other token, which lasts until a filter's time is up. The turn can lie unused for 3.2 s after a token gives up. On crowded cores a predicate holds its row for longer.
