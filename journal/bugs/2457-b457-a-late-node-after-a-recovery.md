# B457: a storage node that missed a recovery's vote stayed out

## How it showed

An independent test of the masters stopped one storage node 2 s after the others, ran `tern recover-master`, and started that node after the vote. It never rejoined.

## Cause

Since [B302](2302-b302-the-first-masters-folder-did-not-recover.md) a voter goes by its stamp. A late node still went by its revision, which the passing time had raised.

## Fix

A late node joins if a recovery has ended its timeline and has its stamp, just as it would have consented. After a plain restart it still stays out.

## Test

`continuity.TestBugAStorageNodeThatMissesARecoverysVoteStaysOut`.

## Cost

None.
