# B528: a recovery waits for two unreadable journals

## How it showed

It was K43, which B184 left. The simulation shows it: after a power cut two of a log's nodes cannot read their journals, and the tablet is unserved until one can.

## Cause

A record is acknowledged by any two nodes, and the third's disk does not show whether it has them all.

## Fix

**It is open.** The marks that could bound the log are in those same journals. Witnesses' notes could bound it where every record must have one, but a seal now uses them only as a further doubt.
Here they would be the only evidence, after two disks have failed already. That was judged not worth the risk of a loss, and was not built.

## Test

`sim.TestBugARecoveryWaitsForTwoUnreadableJournals` is expected to fail. It also requires every row, with no person, once the journals can be read.

## Cost

None.
