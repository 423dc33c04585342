# B328: a gateway went by its machine's clock

## How it showed

An independent test of the core put one server's clock hours ahead. There `from=now-1h` gave no rows, with 200, and a sound `CreateBackup` was called invalid.

## Cause

Both read the wall clock, and not the cluster time.

## Fix

Both ask the server for the cluster time, and are put off until it has joined.

## Test

`TestNowIsTheClustersTimeAndNotTheMachines`, `TestABackupsLifeIsJudgedByTheClustersTime`.

## Cost

None.
