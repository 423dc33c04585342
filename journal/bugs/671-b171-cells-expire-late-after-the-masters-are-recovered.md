# B171: cells expire late after the masters are recovered

## How it showed

The promise check, with seed 513002 at 282c2fb2, found a breach of P35. The masters went off, the servers and storage nodes stayed up with right clocks, and `recover-master` led to the fencing of all four servers.
A minute later cells were returned up to 10.3 s late: the cutoff stood still for about the 12 s between the last poll and the fencing. The manual allows that only after a silence of over 30 s.

## Cause

The new leader's machine has rebooted, and its first reading of the clocks finds no witness, probably because the other nodes start again when the records are replaced. A later reading proves the time that has passed.
`judge.catchUp` takes any gain after the first reading for a pause of the leader's own machine, and records a silence, however short.
The simulation shows a term that begins at the old run count, and then a silence of 14 s. That `catchUp` records it is from reading the code, and that the check's run had the same step is inferred.

## Fix

None yet. The leader could wait for the witnesses that are starting again. Leaving the step out is safe only if no server has chosen a timestamp by the earlier count.

It was fixed later: see [800](../800-expiry-waits-for-what-a-silent-server-wrote.md), which also names its test.

## Test

`sim.TestBugCellsExpireLateAfterTheMastersAreRecovered`, an expected failure, which failed in 8 runs of 8.
It puts back the record of the time, since the simulated etcd outlives the masters and the servers advance it. Without that, the bug did not show. Nor did it, in 3 runs each, after a plain restart of the masters, or when their machines stayed up.

## Cost

Cells whose timestamps fall while the masters were off expire late, by at most that time. None is lost, and none that has expired returns.
