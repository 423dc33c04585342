# B563: two tests that were changed after they failed had been wrong

## How it showed

K82, and K85's limit on deliveries. Somebody who wrote neither test judged them.

## Cause

The first limit on deliveries left out the relay's first questions. The first test of the benchmark's driver forbade a retry that Google's Go client makes: its `idempotentRetryCodes` has both `UNAVAILABLE` and `DEADLINE_EXCEEDED`.

## Fix

None is needed. Both replacements stay.

## Test

`sim.TestOnlySmallSharesOfWideWritesAreRelayed` caught a planted relay that never waits for its beat. `TestWritesAreRetriedAsStockClientsDo` was only read. It still demands that other codes fail the write.

## Cost

None.
