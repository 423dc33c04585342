# B571: a drain was refused just after another server had joined

## How it showed

`accidents.TestTheOperatorsStepsInRandomOrderLoseNothing` started a second server on a crowded machine, saw it in the status, and drained the first. It was told that no other server could take the tablets, and to start one.

## Cause

A server counts as able once it has answered the leader's first poll. Until then the leader took "not yet known" for "no", and so did every new leader.

## Fix

While such a server has yet to report, the call is told to try again, which the client does.

## Test

`sim.TestBugADrainIsRefusedJustAfterAServerHasJoined`.

## Cost

If that server never answers, the refusal comes only once it is fenced.
