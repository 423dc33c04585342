# B186: a recovery worker that gets its plan late stalls the replay

## How it showed

In a cold start of 600 servers ([942](../942-record-of-a-thousand-nodes-with-relays.md)), nearly all logs were replayed within 14 s. About nine took 27 s or more, and two of those 51. The cold start took 88 s, where 48 would have done.

## Cause

Since [880](../880-the-master-holds-outlines.md) a worker reads its rows from the catalog before it joins a replay, which took up to 5 s there. A fetch waits 2 s for it, and its caller then reads that segment itself.
The late worker cut the same segment, and kept the piece for a fetch that never came. With several replays at once it had room for one segment, so it could not cut the next, which the others were waiting for.
Each such piece cost the 20 s after which a worker is given up.

## Fix

A worker that holds a piece already asks twice a second whether its receiver is still there. It now names the segment, and drops the piece if the receiver has gone on without it. Older servers ignore the name.

Joining before the rows are read would also save the second reading. It would not cover a fetch that fails for another reason, and was not built.

## Test

`replay.TestAWorkerThatJoinsJustTooLateHoldsUpNobody` takes 28.6 s on its fake clock without the fix, and allows 10.

## Cost

Time only. No release had the late join, but any had the stall after a failed fetch.
