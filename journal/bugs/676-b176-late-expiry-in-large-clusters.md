# B176: cells expire late in large clusters, though the clocks are right

## How it showed

[800](../800-expiry-waits-for-what-a-silent-server-wrote.md) gave both cases as costs. A system could tell each from a pause, so they are bugs.
The promise check found a third, at any size: after a power cut of all, the cells of its last seconds are late by the outage and the wait for the fences.

## Cause

Above 400 nodes the clocks are read less often than every 2 s, so a server that dies between two readings seems to have written unheard. And the record names only 16 machines, so after a recovery of the masters no other can clear its servers.
Storage nodes keep arrivals only in memory, so after a power cut they clear nobody.

## Fix

The leader now hears servers in their answers to polls too. Those come every 1.8 s with 600 servers, so the first case is left only above about 650, for a death in the last moment of a poll.
That is by the judge's test (`clustertime.TestADeathBetweenTwoReadingsDelaysNoExpiry`), and no cluster of that size was run.

**Two more were fixed later.** The key `time/paces` hands every server's pace to the next leader, and is written only when one changes. So a machine that is no witness can clear its server.
That also ends the case of [990](../990-the-check-of-carried-records-and-the-copy.md), where the leader changes while a fenced server is silent.
The key alone did not mend the recovery of the masters, which still failed in most runs. All 16 witnesses were masters and servers, and servers without a lease are not read, so the outage went unmeasured and became a move. Storage nodes now get four of the places.

**The power cut is open,** and its cause above was a wrong guess. In the test the servers' silence costs 0.18 s. The other 3.6 s are those from the boot until a master leads, in which the run count stands still.
The leader could count its machine's uptime. But an address may have passed to a machine that has been up for months, and cells would then expire early, so that was not built.

## Test

`sim.TestBugCellsExpireLateAfterTheMastersOfALargeClusterAreRecovered` and `clustertime.TestBugAFailoverForgetsThePaceOfASilentServer` failed without the later fix.
`sim.TestBugTheLastCellsBeforeAPowerCutAreLaterThanItsLength` is an expected failure.

## Cost

The key takes about 90 bytes for each server. With poor crystals it is written about every 100 s.
