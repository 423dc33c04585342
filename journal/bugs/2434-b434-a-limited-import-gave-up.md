# B434: An import gave up while it wrote at its token's full rate

## How it showed

An independent test of clients and connectors imported 150,000 rows at 1,000 a second. It failed after 62 s, and again when resumed.

## Cause

Each of its many batches had its own minute, and most were only waiting for their turn.

## Fix

While a server is busy, any acknowledged write of the import counts as progress for all. The first try covered only refusals that name a wait, and a token's limit names none.

## Test

`client.TestBugAJobsWriteWaitsOutPushbackWhileItsOthersGetOn`.

## Cost

None. Progress is still saved only when all that is in flight has been written.
