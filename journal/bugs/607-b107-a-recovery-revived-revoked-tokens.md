# B107: A recovery from a folder alone made revoked tokens good again

## How it showed

It was found by reading. A token that had been revoked since the folder was copied was good again after `recover-master --accept-loss`, if no saved copy was on offer. Nothing said so.

## Cause

A revocation is only the absence of a record.

## Fix

If some node has seen more than the folder has, and the recovery has no copy, or has heard from fewer than two of the nodes that save one, it revokes every token.
`tern status` says so. A later attempt that finds the latest copy brings the good ones back.

## Test

`registry.TestBugARecoveryFromAFolderAloneMakesRevokedTokensGood`.

## Cost

After such a recovery, every client needs a new token.

## Second review

It was broken once more. Two of the three nodes were off when the token was revoked, and the third was off at the recovery. Their stale copy passed for the latest.
Tokens are now also revoked if only two have voted, and some node has a stamp or a generation beyond the copy (`registry.TestBugARecoveryFromTwoStaleCopiesMakesRevokedTokensGood`,
which failed before). That can be a false alarm, if the storage nodes lost power with the masters and one of the three stays off. If all three vote, their latest copy is still believed.
