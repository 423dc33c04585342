# B554: a damaged point brought back revoked tokens

## How it showed

A reading of the restore suspected it, and a simulated restore showed it.

## Cause

If the newest point was damaged, a founding silently took the tokens of the one before it.

## Fix

It then restores no token, and records a warning among the events. To refuse the restore was considered, but the tables are sound, and a bucket may not let the object be deleted.

## Test

`sim.TestBugADamagedPointBringsBackARevokedToken`.

## Cost

After such a restore the tokens must be created again. A newest point that has vanished altogether cannot be told from one that was never made.
