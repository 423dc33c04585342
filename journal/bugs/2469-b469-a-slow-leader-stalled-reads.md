# B469: a slow leader stalled reads of expiring cells

## How it showed

An independent test of the fix of B355 delayed all that the leader sends. Scans of a table in which cells fall due all the time waited up to 4.7 s at a delay of 0.25 s, 13 s at 0.4 s, and 24 s at 0.75 s.

## Cause

The leader claimed its turn before every publication, so servers could seldom advance the watermark.
That was first taken for the whole cause, but with it mended the real case still waited 12 s. Servers also call the slow master's etcd. They measured how late the record was, then made two reads, and so published one that was late already.

## Fix

The leader claims its turn only after losing for 12 s, or if a fence, a move of the time or a person is waiting. Mostly it has [made way](2470-b470-a-slow-leader-recovered-late.md) by then.
The turn is a condition of the server's write and no longer a read, and the server counts the time that its other read took. The three delays now cost 0.5, 1.3 and 3.4 s, and only until another master leads.

## Test

`sim.TestBugASlowLeaderStallsReadsOfExpiringCells`, which failed at 0.75 s without the fix. The simulation's etcd has no members, so only the real case showed the servers' part.

## Cost

Under a slow leader that stays, age limits of under about 20 s are late. See [B485](2485-b485-reads-wait-while-a-slow-master-leads.md).
