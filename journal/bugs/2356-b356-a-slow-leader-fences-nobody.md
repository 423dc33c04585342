# B356: a leader with a slow link fences nobody

## How it showed

An independent test of the core delayed all that the leading master sends by 0.65 to 0.8 s, and killed a server. In 5 of 5 runs its tablets were unserved for the 90 s watched. A delay of 0.5 s cost 69 s. With the delay on another master it took under a second.

## Cause

`servermgr.fenceAndSeal` needs `PublishSilences`, which reads the watermark and writes it if it is unchanged. Servers advance the same key whenever it is 0.75 s old. A leader that needs longer from its read to its write loses every time, and keeps its lease.

## Fix

A leader whose try has taken over 0.25 s and lost sets the key `turn` before the next, and deletes it with the publication. Servers do not advance the watermark while it exists. It has the leader's lease, so it needs no timer.

To resign would not help a lone master, or when etcd is slow for all. To keep the key for good would leave every record late, and reads of expiring cells waiting. Servers of 0.1.0 ignore the key.

## Test

`sim.TestBugALeaderWithASlowLinkFencesNobody`, which was the expected failure.

## Cost

A server reads one more key before it advances the watermark. If a slow leader dies in its turn, reads of due cells wait for its lease to end.
