# B176: cells expire late in large clusters, though the clocks are right

## How it showed

[800](800-expiry-waits-for-what-a-silent-server-wrote.md) gave both cases as costs. A system could tell each from a pause, so they are bugs.
The promise check found a third, at any size: after a power cut of all, the cells of its last seconds are late by the outage and the wait for the fences.

## Cause

Above 400 nodes the clocks are read less often than every 2 s, so a server that dies between two readings seems to have written unheard. And the record names only 16 machines, so after a recovery of the masters no other can clear its servers.
Storage nodes keep arrivals only in memory, so after a power cut they clear nobody.

## Fix

The leader now hears servers in their answers to polls too. Those come every 1.8 s with 600 servers, so the first case is left only above about 650, for a death in the last moment of a poll.
That is by the judge's test (`clustertime.TestADeathBetweenTwoReadingsDelaysNoExpiry`), and no cluster of that size was run.

The others are open. A key for each server could hold its boot and pace, and be written only when they change.

## Test

`sim.TestBugTheLastCellsBeforeAPowerCutAreLaterThanItsLength` and `sim.TestBugCellsExpireLateAfterTheMastersOfALargeClusterAreRecovered` are expected failures.

## Cost

Cells whose timestamps fall within the silence are late by it, and by up to 15 s more.
