# B540: queued flushes held up a stopping server's handover

## How it showed

A review suspected it. With 300 flushes waiting and slow storage, a simulated tablet left after 16 s. At 20 s a server exits with its tablets.

## Cause

A handover waits for the tablet's lock behind every order that came before it, and under writes each flush has something to do.

## Fix

A stopping server refuses a flush of a table once that has the lock. The master orders it again from the next owner.

## Test

`sim.TestQueuedOrdersDoNotStarveAStoppingServersHandover`.

## Cost

A flush waits for the move. Other kinds of order were not tried.
