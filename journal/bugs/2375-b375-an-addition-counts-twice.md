# B375: a retried addition counts twice

## How it showed

An independent test of clients killed a gateway during one addition of 1 by Google's Java client. The call succeeded, and the sum was 2. It was listed as K29.

## Cause

That client retries additions, and sends no `idempotency` token. Go's does not retry them.

## Fix

Java's and C++'s clients number their attempts in `bigtable-attempt`. In a later attempt, an entry that adds to a sum is not applied, and gets `UNKNOWN`, which they do not retry. Minima, maxima and other entries go ahead.

That alone would fail an addition that had merely been refused. So a refusal carries a routing cookie, which those clients send back, to any gateway. It counts the attempts that are known to have applied nothing.

## Test

`bigtable.TestBugARetriedAdditionCountsTwice` and `TestAnAdditionThatWasOnlyRefusedIsRetried`.

## Cost

An addition fails with `UNKNOWN` if an attempt got no answer, even one that reached no gateway. With no name for the call, nothing tells that from a lost answer.
