# B160: `/healthz` was ok while a moved storage node refused every call

## How it showed

Three storage folders were moved one at a time, each after the last node's `/healthz` was ok. Reads and writes stopped for 19 s.

## Cause

A node was healthy once it had registered, but one on a copy of its folder then refused all callers for 15 s. A node that waited for a vote was healthy too, and so was a server without a lease.

## Fix

A node is healthy only while it follows a confirmed timeline, its folder is in no doubt, and, for a server, it is sure of its lease.
A copy now [catches up](../730-unconfirmed-folders.md) as soon as the other nodes vouch. While only the 15 s remain, the status asks for nobody.
One node's health cannot say that another may stop, so `tern safe-to-stop NODE` says that, from the status.

## Test

`accidents.TestAMovedStoreIsHealthyOnlyWhenItServes`, `cli.TestANodeIsSafeToStopOnlyIfTheOthersCanDoWithoutIt`.
`e2e.TestLogInDoubtIsNeverGuessedAt` and `TestGivingUpALogThatIsInDoubt` no longer wait for the health of nodes that wait for a vote.

## Cost

A supervisor that starts each node only after the last is healthy never gets a stopped cluster past its first node. It must start them together.
