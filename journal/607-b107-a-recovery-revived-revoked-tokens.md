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
