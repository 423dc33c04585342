# B1112: an older Go client repeated a conditional write

## How it showed

An independent test against the clients' own sources. With Google's Go client v1.34.0, a row's server died with a conditional write in its log. The call succeeded, and both branches were in the row.

## Cause

We held that no stock client repeats `CheckAndMutateRow`, and gave its unknown outcome the code `UNAVAILABLE`. Up to v1.34.0 that client retries it on `UNAVAILABLE`, `DEADLINE_EXCEEDED` and `ABORTED`, unless a cell has the server's time.

## Fix

- An unknown outcome of a conditional write, an increment or an admin change is `UNKNOWN`. That also replaces the gateway's own `DEADLINE_EXCEEDED`, which comes just before the caller's.
- That is not enough, since the client also repeats the call when its connection breaks, with no mark. So such a client's conditional writes are refused, unless they are of the kind that it does not repeat.

Behind `BIGTABLE_EMULATOR_HOST` the client does not send its version. Its feature flags are the same from v1.34.0 to v1.37.0, and v1.38.0 is the first with `retry_info`. So three sound versions are refused too.

## Test

`bigtable.TestBugAConditionalWriteThatItsClientWouldRepeatIsRefused`, and `TestOnlyChangesThatNoStockClientRepeatsAreAborted`, which now demands `UNKNOWN`.

## Cost

Programs with Google's Go client before v1.38.0 must upgrade it to make conditional writes with their own timestamps.
