# B650: stock clients gave up whole batches in an ordinary recovery

## How it showed

With the master and a table server away for 40 s, Python's data batcher gave up after 30 s of its 600, and stored 0 of 100 rows. With 2 s for an attempt,
it gave up after 4 s of 120 in a recovery of 6 s. The HBase adapter's `BufferedMutator` failed likewise.

## Cause

The gateway answered `ABORTED`, on the belief that `RetryInfo` makes clients retry any code. Python's data client ignores `RetryInfo`, and Java's ignores it on an entry.
B99 had met this, and had changed the code for three causes only. `SampleRowKeys` and the admin reads had the same fault.

## Fix

Every refusal for a passing cause is `UNAVAILABLE`, with `RetryInfo` and an `ErrorInfo` that says `NOT_APPLIED`. `ABORTED` remains for the calls that no stock client retries.
A write that they may not retry waits for up to ten minutes, not 30 s. The three checkers read the detail. See [1130](../1130-a-refusal-is-unavailable-with-a-detail.md).

## Test

`bigtable.TestCallsThatWereNeverSentAreRefusedUnderACodeThatIsRetried`, `TestOnlyChangesThatNoStockClientRepeatsAreAborted`, `TestOnlyAWriteThatClientsRetryIsRefusedBeforeItsDeadline`,
`traffic.TestAGatewaysRefusalIsToldFromAnUnknownOutcome`.

Python's batcher and the HBase adapter's `BufferedMutator` each stored 100 of 100 rows through the outage of 40 s.

## Cost

A program that tells a refused `MutateRow` from an unknown one must read the detail. A refused entry is about 65 bytes longer.
