# B462: a witness whose disk hung stalled rolls

## How it showed

An independent test of B391's fix killed one storage node of four as another's disk hung. Writes stalled for 16 to 22 s. Before that fix it was 3 to 5 s.

## Cause

A roll does without a witness only if neither holder reaches it, and they tried with a call that needs no disk. So it waited until the node called itself failing.

## Fix

The holders probe the witness's disk. That alone left 11.4 s: the log first rolls to the hung node and waits 5 s for the dead one, and then the other way round.
So the 5 s now count from when the node began to owe the old segment an answer.

## Test

`sim.TestBugAWitnessWhoseDiskHangsStallsARoll`.

## Cost

`store.reach` has a new field, which holders of 0.1.0 ignore. These two faults still stall writes for about 6 s, since a witness that is merely slow must be heard.
