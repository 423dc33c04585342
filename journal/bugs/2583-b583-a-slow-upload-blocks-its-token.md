# B583: one slow upload holds up a limited token's other large writes

## How it showed

An independent test of the gateways' fixes sent 5 MB at 1 kB/s under a limited token. A fast write of 5 MB beside it had no answer while it was watched, for under a minute.

## Cause

Since the last change for B472 one slow upload has no deadline. A token with a limit has one place for a body of over 2 MiB, and that upload kept it.

## Fix

The spared upload gives its token's place back, and keeps only its part of the node's room. A deadline would let retried uploads evict each other again, as in B472.

## Test

`httpapi.TestBugASlowUploadHoldsUpItsTokensOtherWrites`. `TestALimitedTokensSlowUploadsThatAreRetriedAllFinish` guards B472 for such a token.

## Cost

One limited token can hold two bodies of 16 MiB, which is all the room for such tokens. The second must keep the least pace while others wait.
