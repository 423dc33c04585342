# B1160: a status was put together from several moments

## How it showed

CI refused a change because `TestOtherWritersAndAllReadersCarryOnWhileATabletIsPushedBack` failed at its last write. A review of the design repeated it on 043d5399, and it failed 2 runs of 200.
Its traces show a report that said "being slowed" and counted no throttled tablet. The test took the note for the start of pushback and the count for its end, and so wrote into the wall.

## Cause

- A server read the count, and then its notes. A review of its tablets could fall between the two.
- The master read each server's latest report once for the counts, and again for the notes.
- By reading: three callers poll a server, and each stored its report on arrival. So an older report could replace a newer.

[1520](../1520-record-of-chance-failures-beside-the-speed-work.md) had blamed the test, and made it wait until no merge was due. The fault in the product stayed.

## Fix

The server makes the note from the count that it reports. The master takes one report of each server for a status's counts, tablets and notes. The lines on held-back rows and on the off-site copy still read the latest report, each once.

A report is kept only if the server began it no earlier than the kept one. The server now reads that time before the rest, so a report that wins is at least as new as the start of the one that loses.

## Test

The test runs in the simulation, with every assertion. It still requires that merging catches up, but now after its last write, which so gets no help from that wait. Every 50 ms it also requires that the note and the count agree.
It passed with 300 seeds, and before that last requirement with 1,000, and with 100 under the race detector. With the note again made from another moment than the count, it failed 2 seeds of 40, so a single run of CI will seldom catch that.
With the wall removed it failed with one seed, and with another wrote on until it was stopped.

`servermgr.TestBugAnOlderReportReplacesANewer` checks the order of reports.

## Cost

One map of the servers for each status. The note now comes as soon as a tablet is at the wall, and may then say that compaction is 0s behind.
