# B370: A recovery revoked all tokens over one lost disk

## How it showed

An independent test of the masters' records cut the power just after a log had rolled, and recovered with all three savers and another node on a new disk. Every token was revoked, twice in 25 recoveries.

## Cause

A roll's stamp waits for no saved copy, and looks like that of a revocation. Since B203, any node whose disk was gone was taken to have stood in for the savers.

## Fix

An acknowledged revocation is in two copies, so one disk that is gone cannot hide it. That left the case of two disks.
So a storage node now keeps, with its stamp, when the tokens last changed. A later stamp than the copy revokes them only if that is later too, or is not known.

## Test

`snapshot.TestBugARecoveryWithAllSaversRevokesTheTokens`.

## Cost

One more read of etcd for a stamp, and for a storage node that sees a new one. The name of the `seen` file has one more number, which earlier versions pass over.
