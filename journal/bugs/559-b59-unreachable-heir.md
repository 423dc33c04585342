# B59: tablets that were dealt to an unreachable server stayed unserved

## How it showed

A server died, and the masters lost their way to another just as they gave it some of the tablets. It kept its lease. Those tablets were still unserved after five minutes.

## Cause

The call to open them ended only with that server's lease, and no search deals out tablets whose call is still open.

## Fix

The call ends once the server has answered no poll for 10 s, and the tablets are dealt again. That is safe, since a claim is conditional on the row.

## Test

`TestBugAnUnreachableHeirKeepsItsShareUnserved`.

## Cost

Such tablets wait about 10 s longer than the others.

## Second review

In the simulation the masters were cut from an heir at each of its first 14 steps, in either direction and in both, and in the middle of a slow recovery. All was served within 13 s of the 42 cuts, and in time after the slow one. So it was after a move
that an administrator asked for. But the tablet of a stopping server stayed unserved, since `handOver` opens it with no limit: `sim.TestBugAnUnreachableReceiverKeepsAStoppedServersTablet`.

Every order to open tablets now ends once its server has stopped answering, and that test passes.

A further reviewer cut the masters from the receiver at each of its first 16 steps, after a stop and after a kill of the owner, under load. Its claims were held for 0, 10 or 11.5 s, so that some
landed as the tablets were dealt again. In all 96 runs every table was served within 12 s of the cut, and the clients' record was right.
