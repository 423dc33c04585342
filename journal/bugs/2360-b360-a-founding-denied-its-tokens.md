# B360: a founding from an off-site copy denied its tokens

## How it showed

An independent test of B332's fix used a token of the copy while `init --from` waited for its bucket, and got a final refusal. A new token could take its name, and the old one was then left out for good.

## Cause

Neither the check of a token nor the making of one waited for the restore.

## Fix

Making a token waits. Until the tokens are restored, the bearer of an unknown one is told to try again. The client reports such an answer as it is, where it used to say that no node answers.

The look-up in `tables/sessions.go` needed no change: only the making of a table reaches it, and that waits already.

## Test

`authz.TestBugNoTokenIsDeniedUntilAFoundingHasRestoredThem`, `sim.TestBugNoNewTokenTakesTheNameOfOneThatAFoundingRestores`.

## Cost

An unknown token takes one more read of etcd, which callers share, and 20 ms more to refuse.
