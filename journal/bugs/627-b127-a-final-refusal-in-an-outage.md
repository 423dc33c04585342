# B127: a valid write can be refused for good in an outage

## How it showed

In the promise check with seed 84002, all storage nodes ran on empty folders for two minutes. After one minute, writes with no deadline were refused with an error that blames the call. That breaks P7, which allows only retryable errors.

## Cause

Before a write, a client calls off its own drops of that row whose outcome is unknown (B111). The master ends a call with no deadline after a minute without progress, with `errs.Precondition`, so that no client retries it (B74).
`Table.callOffDrops` made that the write's own error.

## Fix

`callOffDrops` turns that error into `errs.Unreachable`, which callers see as `ErrUnavailable`. The master has no other reason to answer a call-off with `errs.Precondition`.
That alone made the client try again, and the write ended after two minutes. So the error is marked `errWaitedOut`, and `Client.wait` does not retry it.

## Test

`sim.TestBugAWriteAfterADropInDoubtIsRefusedForGoodInAnOutage` met the same error in 10 runs of 10 without the fix, and passes 50 of 50 with it. It also checks that the write ends after a minute.
The fault was run again on real processes, once, and no promise was broken.

## Cost

None. The change is in the client alone.

## Second review

Nothing broke. In the simulation, the test's outage was run once each with a `BulkWriter`, a batch of 100 rows, `Increment` and `CheckAndMutate`. Each ended after 60 s with `ErrUnavailable`, and neither `ErrPrecondition` nor `ErrUnknown`.
A write with a deadline of 150 s waited until then. After the outage, a row that had been refused was empty, and a new write got through and outlived the late drop.

The rest was only read. The master's handler has no other source of `errs.Precondition`. The gateway gives `errs.Unreachable` the same status as other refusals that may be retried. Neither it nor `tern import` was run.
The fix's own test passed 50 of 50 times, and 10 of 10 with `-race -all-scenarios`.
