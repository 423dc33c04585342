# B356: a leader with a slow link fences nobody

## How it showed

An independent test of the core delayed all that the leading master sends by 0.65 to 0.8 s, and killed a server. In 5 of 5 runs its tablets were unserved for the 90 s watched. A delay of 0.5 s cost 69 s. With the delay on another master it took under a second.

## Cause

`servermgr.fenceAndSeal` needs `PublishSilences`, which reads the watermark and writes it if it is unchanged. Servers advance the same key whenever it is 0.75 s old. A leader that needs longer from its read to its write loses every time, and keeps its lease.

## Fix

None yet. Servers could yield to a key that the leader sets first. A leader that cannot publish for some seconds should resign.

## Test

`sim.TestBugALeaderWithASlowLinkFencesNobody` is the expected failure.

## Cost

None.
