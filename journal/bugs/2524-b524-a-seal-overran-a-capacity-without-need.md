# B524: a seal overran a capacity without need

## How it showed

It is what B311 left, and the simulation shows it. A log had left a full node out. When its server died, that node got a copy of twice its `--capacity`, though both holders ran and had all of it.

## Cause

The seal makes its two copies on the first two nodes that answer, and its mend claims no room.

## Fix

A node that the log did not use, and that is short of room, comes last, and the seal waits for the third's answer before it turns to that one.

If no other node can take the second copy, it still goes beyond the capacity, by at most that segment. To refuse would leave the tablets unserved, and only their recovery frees room. A disk that is really full fails the mend, which loses nothing.

## Test

`sim.TestBugASealOverrunsTheCapacityOfANodeThatItDoesNotNeed`.

## Cost

If one holder is silent while such a node is the third, the seal takes up to 3 s more.
