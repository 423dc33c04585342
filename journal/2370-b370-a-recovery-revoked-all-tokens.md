# B370: A recovery revoked all tokens over one lost disk

## How it showed

An independent test of the masters' records cut the power just after a log had rolled, and recovered with all three savers and another node on a new disk. Every token was revoked, twice in 25 recoveries.

## Cause

A roll's stamp waits for no saved copy, and looks like that of a revocation. Since B203, any node whose disk was gone was taken to have stood in for the savers.

## Fix

Only in part. An acknowledged revocation is in two copies, so one disk that is gone cannot hide it. With two gone the tokens are still revoked, since to keep them could make a revoked one good. That needs stamps that tell a roll from a command.

## Test

`snapshot.TestBugARecoveryWithAllSaversRevokesTheTokens`, with an expected failure for two disks.

## Cost

None.
