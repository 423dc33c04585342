# B127: a valid write can be refused for good in an outage

## How it showed

In the promise check with seed 84002, all storage nodes ran on empty folders for two minutes. After one minute, writes with no deadline were refused with an error that blames the call. That breaks P7, which allows only retryable errors.

## Cause

Before a write, a client calls off its own drops of that row whose outcome is unknown (B111). The master ends a call with no deadline after a minute without progress, with `errs.Precondition`, so that no client retries it (B74).
`Table.callOffDrops` makes that the write's own error.

## Fix

None yet.

## Test

`sim.TestBugAWriteAfterADropInDoubtIsRefusedForGoodInAnOutage` is an expected failure. It met the same error in 10 runs of 10.

## Cost

None yet.
