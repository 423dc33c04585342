# B214: A recovery took a former saver's stale copy

## How it showed

An independent test of deletion replaced two savers, made a table, and recovered the masters while the present savers were still off. The table was gone.

## Cause

The recovery asked the stale copy which nodes to wait for, and two of those had voted.

## Fix

If a voter has a stamp beyond both the folder and the best copy, the recovery waits for every node that those records know and have not lost. That also finds a stand-in's copy (B203).

## Test

`snapshot.TestBugARecoveryTakesAFormerSaversCopy`. `snapshot.TestBugARecoveryFromTwoStaleCopiesMakesRevokedTokensGood` and `accidents.TestAStoreMissesARecovery` went on without the node that had the latest copy. They now require the wait, and then give that node up.

## Cost

Such a recovery needs `tern forget-store` for each node that stays off.
