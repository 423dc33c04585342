# B593: a server took its own pause for a stall of etcd

## How it showed

`sim.TestExpiryUnderRandomPauses` failed by chance (seed 957972033949). The servers were paused for 4 s, the masters died some 70 ms later, and a read waited for over 2 s.
The seed did not repeat it, nor did 600 such pauses. With the leader's last poll reaching only some servers, over 1 in 100 did.

## Cause

The oracle was right. [B562](2562-b562-a-due-cell-is-returned-as-the-quorum-returns.md) has reads wait after a break between two records, and takes off the time that the server itself has missed. But it forgot that time at the next record, even one from a server that had missed it too.
The server's own record then looked like the end of a break of 4 s, and reads waited for two more publications and a roll call.

Before that, the server slept for up to 0.75 s at a time, and after losing a race to publish for up to 1.3 s. By reasoning, that alone could add up to 2 s. It was not seen to.

## Fix

Missed time is kept until a record has counted it. A server looks every 0.25 s at whether it should publish, also after a failure. It calls etcd by the same rules as before.

## Test

`clock.TestAPauseIsNoStallThoughARecordThatLacksItComesFirst`, and `sim.TestBugAPauseThatOneServerHeardOfHoldsUpItsReads`, of which 47 cases in 120 failed without the fix.
In 2,800 random pauses of this kind the longest wait was then 1.1 s. The shorter sleep has no test of its own: it cut the waits of 0.5 s or more from 185 to 20.

## Cost

Each server wakes about four times a second for this, with no I/O.
