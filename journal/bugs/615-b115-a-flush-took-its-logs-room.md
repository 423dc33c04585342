# B115: a flush took the room that its own log record needed

## How it showed

`TestAServerThatDiesInAFlushIsRecoveredOnSmallDisks` failed in 6 runs of 120. On nearly full disks a server gave up its log after one large write, and all its tablets were recovered.

## Cause

A full buffer is flushed at once, while its last record may still be on its way to the log. The file took the room, the storage nodes refused the rest of the record, and the flush waited for that record.

## Fix

While room is limited, the flush of a buffer that is over an eighth of it waits for the log before it writes.

## Test

That test, unchanged, then passed 153 runs of 153.

## Cost

Such a flush begins one log write later; not measured.

## Second review

With slow log disks, a write of 9 MiB to one tablet never cost the server its log, in 70 runs. The same bytes in 32 tablets did, in most runs at a delay of 50 ms, since the wait goes by one tablet's buffer and not by the file:
`sim.TestBugAFlushOfManyTabletsTakesItsLogsRoom`.

The flush now compares the sum of its buffers so far with the room. That left 11 failures in 300 trials, from a second cause: a roll of the log stores its pending records twice, and a node that
becomes full makes a roll due. So while room is short, a roll waits for many pending records unless their segment has lost its quorum, and a write that may meet a roll needs twice its room.
With only the first of these, 1 trial in 480 failed, and with both none. On nearly full disks, a few more writes are refused.

`sim.TestBugAFlushOfManyTabletsTakesItsLogsRoom` still failed in 8 of 90 trials. Nodes that have become full report no limit on writes, which the flush took for ample room.
It now waits for the log then too, and 150 trials passed.

Can a roll now wait for ever? With sixteen writers on disks of 24 MiB, segments grew to 9 MiB, where they had 3.5 without the wait. Writers are then refused, and the log rolls.
No server gave up its log, and without the wait some did in five runs of five (`sim.TestABusyLogRollsOnSmallDisks`).
`MayRoll` read the open segment's record without the lock under which a roll closes it. That was found by reading, has no test, and is mended.
