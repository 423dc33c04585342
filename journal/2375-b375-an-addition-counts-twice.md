# B375: a retried addition counts twice

## How it showed

An independent test of clients killed a gateway during one addition of 1 by Google's Java client. The call succeeded, and the sum was 2. It was listed as K29.

## Cause

That client retries additions, and the gateway cannot tell a repeat from a new call.

## Fix

None yet. The test numbers its attempts in `bigtable-attempt`. Whether that client sends the header was not checked.

## Test

`bigtable.TestBugARetriedAdditionCountsTwice`, which is expected to fail.

## Cost

None.
