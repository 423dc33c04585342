# B314: a limited token's large call failed in part

## How it showed

An independent test of limits and rights found it. The first write of a token of 100 KiB a second had 6,000 rows of 1,000 bytes. 1,880 of them failed at its deadline.

## Cause

The client cuts a write into requests of 4 MiB, and the second waited for the debt of the first.

## Fix

The requests of such a write carry one random number. Once a server has admitted one of them, it counts the others without making them wait, for up to the 4 GiB that a batch can have.

Paying for all of it in advance would leave a debt for parts that never come.

## Test

`TestOneCallOfAnySizePassesATokensLimit` and `TestOnlyAnAdmittedBatchGoesOnInDebtAndNotForEver`.

## Cost

A write has a new optional field, which earlier servers ignore. A token can now run 4 GiB into debt at a server, and not only one request's worth. Its rate over time is the same.
